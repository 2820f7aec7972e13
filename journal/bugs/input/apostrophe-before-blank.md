# A RAW name with an apostrophe before a blank was refused

**Found** by an independent tester of the imports (a model).

**Symptom.** `'MILLERS' END'` shifted the record's fields.

**Cause.** A quotation mark before a blank ended the name.

**Fix.** Not if another one and a comma follow in the same field. A file that only blanks separate stays ambiguous.

**Test.** `ANameMayHaveAnApostropheBeforeABlank`.

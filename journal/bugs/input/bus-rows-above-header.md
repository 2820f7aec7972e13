# Rows above a header were dropped if they named buses or keys

**Found** by an independent tester of the imports (a model).

**Symptom.** A sorted register lost a contingency, with only a note about a title.

**Cause.** Only the lookup by name checked those rows.

**Fix.** Each is resolved like any row, and refused if it names an element. Checking one cell would refuse a title such as `Revision,10`.

**Test.** `ARowAboveTheHeaderIsRefusedHoweverItNamesItsElement`.

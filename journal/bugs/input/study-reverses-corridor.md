# The study reversed a corridor whose buses were written as `101.0`

**Found** by an independent tester of the operator's tools (a model).

**Symptom.** It gave the limit of the other side.

**Cause.** The direction compared the cell's text with the bus's key.

**Fix.** It compares the number, which also suits a section of a split bus.

**Test.** `ACorridorKeepsItsDirectionIfItsBusNumbersHaveDecimals`.

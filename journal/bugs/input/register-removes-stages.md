# A register without the stage column removed every stage

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After the commit and the restarts, nothing opened at 48.5 Hz. With the column, 450 MW did.

**Cause.** An absent column was read as empty cells.

**Fix.** Feeders in service keep the stage and the protection whose column the register omits.

**Cost.** Removing all stages needs an empty column.

**Test.** `ModelRequestTest.ARegisterKeepsTheValuesOfTheColumnsThatItOmits`.

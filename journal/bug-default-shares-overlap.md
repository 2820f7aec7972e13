# A restarted substation's share overlaps its replacements (open)

**Found by** an independent tester of the fixes (a model).

**How it showed.** A substation was stopped during the last tables. The controller died, both detectors restarted, and the
substation started again. 275 MW tripped for a loss of 150 MW, and three feeders were reclosed.

**Cause.** Since tables pass over silent substations, the others have moved into its share. With no node left that holds a table,
it cannot learn that.

**Fix.** None. Keeping a silent substation's share would leave that share unshed whenever the controllers fail before it returns,
which takes fewer faults, and which no reclose corrects.

**Test.** `LocalDefault.ASubstationThatMissedTheLastTablesAddsNoShare`, an expected failure.

# A line whose relief was withheld was shown as protected

**Found by** an independent tester of the core (a model). After a manual shed, the matrix showed 35 MW armed and the table shed nothing.

**Cause.** The state looked at the planned entry, and not at the storm budget that withholds it.

**Fix.** When the table assures no loss, the state compares the entry that the field would compute with the planned one.

**Test.** `SchemePointsTest.ALineWhoseReliefIsWithheldIsUnprotected`.

# A manual shed that never arrived became `completed`

**Found by** an independent tester of the records (a model).

**How it showed.** Its zone was cut off, and a loss opened the same feeders. After the link's return, the shed claimed their 105.6 MW.

**Cause.** Another cause was looked for only among the episodes of the last 8 s.

**Fix.** The outcome waits for the returning substation's confirmations, and excludes each trip of another cause in the history.

**Test.** `CommandOutcomes.ManualShedThatNeverArrivedIsNotCompletedByAStage`.

# A change of timing rewrote an earlier build's event

**Found by** an independent tester of the latest fixes (a model). After an upgrade and then a shorter `table_life_ms`, an event of 100 MW on version 3 became one of 113 MW on version 0.

**Cause.** An earlier build's log entries have no timing, so every start replayed them with the configured one.

**Fix.** The first table with a timing that follows such entries is followed by a snapshot, so they are not replayed again.

**Cost.** One snapshot for each upgrade. The timing must not change in the same restart as the build, because no stored data has the old values.

**Test.** `EventOnAnOldTable.ShorterTableLifeRewritesNoEventOfAnEarlierBuild` failed without the fix.

**Open.** `EventOnAnOldTable.ShorterTableLifeAtTheUpgradeRewritesNoEvent` is the expected failure for the remaining case.

**Second attempt, given up.** Replaying those entries with the default timing would rewrite the events of a deployment that has always had other values.

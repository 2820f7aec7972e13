# After an override, returning controllers could not form a quorum

**Found by** an independent tester of the fixes (a model). Three controllers were overridden, took a snapshot, and one of them
failed. The other two returned, and four controllers ran without a leader, whatever was overridden. The fix for foreign logs had
caused this.

**Cause.** They refused any snapshot from after an override, and gave their logs up only for a leader.

**Fix.** Such a snapshot is accepted, and the store keeps a copy of what it replaces. A log that provably conflicts is also given
up on an override, with no leader.

**Cost.** A controller whose log conflicts needs a second override after it has moved the log aside, unless a leader exists.

**Tests.** `HistoryConflict.SnapshotFromAfterAnOverrideIsAcceptedAndACopyIsKept`,
`HistoryConflict.OverrideGivesUpAConflictingLogWhileThereIsNoLeader`, `RaftStoreTest.KeepsACopyOfWhatASnapshotReplaces`.

# A rolling upgrade gave one history two IDs

**Found by** an independent tester of the fixes (a model). Controllers of the earlier release took a snapshot during the upgrade.
Once upgraded, they ignored the others, and no leader was elected. The fix for foreign logs had caused this.

**Cause.** Their snapshot dropped the ID, so they took the one in the next version's commit, and each leader proposed its own
random one.

**Fix.** A leader makes an ID up only if it hears every peer, and each of them would keep the ID and has none. Otherwise it
proposes the ID that it has stored.

**Cost.** A history has no ID until all of its controllers have run this release at the same time.

**Tests.** `ConsensusTest.NamesTheHistoryOnlyIfEveryPeerWouldKeepTheIdAndHasNone`,
`StoredHistory.EveryLeaderRepeatsTheIdForAControllerWhoseSnapshotLacksIt`.

# Another history's log, or one that an override had left behind, aborted controllers

**Found by** a review of the code, and an independent tester of storage (a model) on real processes. A controller started on
another deployment's directory won the election. Four peers aborted, and after their restart an acknowledged event and settings
were gone. After an override, a returning controller aborted and had to be wiped.

**Cause.** A term and an index identify an entry only within one history. The `deployment_id` check misses equal IDs and stores of
release 0.1. A segment that contradicted a commit failed an assertion, so any peer could abort a healthy controller.

**Fix.** The first version gives the history a random ID, which is stored and sent in every status; peers with another ID are
ignored. An override skips a random number of terms. The commit index is stored, and a segment that contradicts it is refused. A
log that a majority contradicts is moved aside whole, and its controller starts again on an empty store.

A first draft missed a returning controller that is sent a snapshot beyond its own last entry, which shows no contradiction. Such a controller keeps a copy of its store.

**Cost.** Terms rise by one to two million with each override. A controller that merely lagged behind an override can keep a needless copy. A foreign store that has never run this release, and has the same `deployment_id`, has no history ID, and is only
stopped by the commit check.

**Tests.** `tests/raft/history_conflict_test.cpp`, `ConsensusTest.ArbitraryStatusesAndSegmentsNeverAbortOrLowerTheCommitIndex`,
`StoredHistory.DiskOfAnotherHistoryChangesNothing`.

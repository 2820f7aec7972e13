# No leader, although one controller reached all the others

**Found by** an independent tester of consensus (a model).

**How it showed.** A controller had lost its link to the leader, and so its log was behind. The others then lost their links to each other, and kept those to it. No leader was elected until a link returned.

**Cause.** Raft elects only a log that is not behind its voters', and only a leader sends entries. The controllers with the newer logs had no majority, and the one with a majority could not get their entries.

**Fix.** A follower that reaches a leaderless majority, but lacks its pre-votes, copies the best log among them, unless that log's owner can lead. It then campaigns as usual.
Recovery already copied logs from any peer, so no message changes. The copy is safe for the election's own reason: a better log has every entry whose commit counted this node. Each segment is checked to be
of a better log, and none is acknowledged.

**Rejected.** Electing any controller and synchronizing its log afterwards, as Omni-Paxos does, changes the vote and so needs a format level.
Copying in every election costs transfers that are not needed, and changes the order of the campaigns while they run.

**Cost.** None: the twelve latencies of `LatencyTest` are unchanged to the millisecond. Release 0.3 does not serve such a copy, so the fix acts once the owner of the log has been upgraded.

**Tests.** `Cluster.OnlyNodeThatReachesAMajorityIsElectedAlthoughItsLogIsBehind`, `Cluster.CommitsOnRandomTopologiesInWhichANodeReachesAMajority` and
`ConsensusTest.CopiesOnlyABetterLogFromAFollowerAndAcknowledgesNothing`. The second failed at its 240th topology before, and passed 40,000 after.
A first version of it drew only connected graphs, and passed without the fix: there the old leader refills the hub's log before it steps down.

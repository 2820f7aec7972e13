# No tables, although three healthy controllers were connected

**Found by** an independent tester of consensus (a model). With one full disk and one or two cut links, no version was committed
for 40 s, and every substation was degraded.

**Cause.** The leader's quorum and a candidate's wait counted peers whose writes fail. A leader also excluded a peer that only it
had lost, which the next leader needed.

**Fix.** Each status says whether its sender reaches a majority of working disks, and which peers it reaches. A leader or
candidate that does not gives way to one that does, and such nodes campaign first. A peer that a voter still reaches is not
excluded.

**Cost.** A leader yields only after 600 ms, so that a stall of all disks causes no election.

**Tests.** `Cluster.CommitsWheneverANodeReachesAMajorityOfWorkingDisks`.

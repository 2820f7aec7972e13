# A stale follower closed inhibited feeders

**Found by** an independent tester of the clients' records (a model). A follower that resumed from a pause closed six feeders 6.7 s after they were inhibited. One that was cut from its peers closed them at the activation.

**Cause.** Followers repeat close orders from their own state, however old. The substation accepted an order for any table that it still held.

**Fix.** A controller sends close orders only while it knows a leader. A substation refuses one whose table has been replaced.

**Cost.** A restoration pauses during an election. An inhibit that is committed within 600 ms of a follower's isolation can still meet its order.

**Tests.** `RestorationModes.FollowerWithoutALeaderClosesNoFeederThatMayBeInhibited` and `RestorationTest.OrderForAReplacedTableClosesNothing`.

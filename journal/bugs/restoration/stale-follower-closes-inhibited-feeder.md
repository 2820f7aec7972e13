# A stale follower closed inhibited feeders

**Found by** an independent tester of the clients' records (a model). A follower that resumed from a pause closed six feeders 6.7 s after they were inhibited. One that was cut from its peers closed them at the activation.

**Cause.** Followers repeat close orders from their own state, however old. The substation accepted an order for any table that it still held.

**Fix.** A controller sends close orders only while it knows a leader. That left 600 ms after a follower's isolation, so a follower now confirms each round with a linearizable read. A substation refuses one whose table has been replaced.

**Cost.** A restoration pauses during an election. A follower's orders leave a round trip later.

**Tests.** `Restorations.FollowerThatHasJustLostItsLeaderClosesNoInhibitedFeeder`, `RestorationModes.FollowerWithoutALeaderClosesNoFeederThatMayBeInhibited` and `RestorationTest.OrderForAReplacedTableClosesNothing`.
The first one's earlier form also failed on orders from before the inhibit. It now runs in steps, as a deployment does, and asserts that there are none.

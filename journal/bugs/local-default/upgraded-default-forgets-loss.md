# Release 0.1's stored default forgot an earlier loss

**Found by** an independent tester of the operator tools (a model).

**How it showed.** After the upgrade, with no quorum, the second of two 150 MW losses 10 s apart shed 0 MW.

**Cause.** On a default that is stored as an arming table, only the losses of the last 5 s counted, so the same feeders were
selected again.

**Fix.** A supply takes the feeders that it adds to the entry of all earlier losses. That table does not name the protected
feeders, so under-frequency stages open them, as in 0.1, until the controllers have replaced it.

**Test.** `DefaultEngineTest.AStoredArmingTableAddsFeedersForALaterLoss`.

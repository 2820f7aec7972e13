# A delta cut short the push of its own base

**Found by** a developer (a model), in a review of the deltas. No release has them.

**How it showed.** Only in the code, and then in its test. A large push takes 700 ms, and an urgent table can be committed within that time. Its push replaced the rest of the earlier one, which every node then had to fetch from the controllers.
The leader mostly avoided that by accident: no detector had acknowledged the base yet, so it pushed the whole table, at three times the size.

**Fix.** A delta is queued behind the rest of its base. A detector counts as lagging only by a heartbeat from after the base's activation, as a substation did.

**Cost.** That delta arrives later by up to the rest of the earlier push.

**Test.** `TableDistributorTest.DeltaDoesNotCutShortThePushOfItsBase`, and `DeltaPolicyTest.NodeLagsOnlyByAHeartbeatFromAfterTheActivation`.

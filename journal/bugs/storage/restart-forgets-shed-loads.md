# Restarted controllers armed restored feeders at their register load

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a rolling restart, a loss 1 s after a reclose shed 75 MW where 125 were needed.

**Cause.** The last measured load of an open feeder was in memory only.

**Fix.** A controller takes it from the stored trip. A zone's cap counts it too.

**Tests.** `OrderSettings.RestartedControllersKnowTheLoadsOfShedFeeders` and
`SmallGrid.FeederThatWasNeverSeenClosedReturnsWithItsRecordedLoad`.

# Load that closed during a run-down was not shed again

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A 261 MW supply ran down over 15 or 25 s. Its entry opened at 80% of the power, and the over-frequency reclose closed 45 or 95 MW.
The frequency then fell to 48.70 or 48.76 Hz, and a stage opened 120 MW.

**Cause.** The make-up counted the closed feeders as shed, took the falling supply for one that had returned, and ended after 8 s.

**Fix.** A supply's target that has closed at a substation with the reclose alarm is missing load while the frequency is below nominal. If that supply
runs down, the make-up lasts for 90 s, and needs the entry less the remaining output. Without such a reclose nothing changes.

**Rejected.** A temporary under-frequency stage on each reclosed feeder needs no leader, but would trip feeders that have no stage, above the first one.

**Measured.** The same runs replaced 53 and 96 MW, with nadirs of 49.00 and 49.39 Hz and no stage.

**Cost.** Other feeders replace the closed ones, so the event's trips add up to more than its entry. It needs a leader that has seen the reclose.

**Regression.** A tester of the fix (a model) let other units replace the supply, and the make-up shed 64 MW at 50.12 Hz. A reclose within 2 s of the trip
counted as a failed trip, and any value under nominal as a deficit. Neither does now, and the margin is 0.05 Hz: `SurplusMakeup.*`.

**Open.** A run-down of 50 s was not detected in time, and reached a stage. A loss signal counts for only 10 s, so that a stuck one cannot turn a
scheduled ramp into a loss. `LostPowerTest.ARunDownOfAMinuteIsALoss` is expected to fail.

A second tester (a model) showed that [a further loss](../amount/reclosed-load-counts-twice.md) or [a restoration request](held-restoration-ends-run-down.md) ended the replacement early.

A third (a model) showed the same on the local default, whose make-up ends 8 s after the event: 48.67 Hz, in 3 of 3 runs. A longer one would shed for any later fall of the
frequency, and only the substations that reclosed know of the surplus. No fix was built: `DefaultMakeupTest.FallAtTheEndOfALongRunDownIsMadeUp`.

**Tests.** `LoadThatTheOverfrequencyRecloseHasClosedIsShedWhenTheSupplyHasGone` and `ReclosedLoadIsReplacedAtTheEndOfALongRunDown`.

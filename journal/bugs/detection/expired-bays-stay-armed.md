# Feeders whose bays were off the LAN stayed armed as verified

**Found by** an independent tester of the field interfaces (a model).

**How it showed.** Nine of twelve bays had expired. The entry contained one, was `verified`, and left 102%.

**Cause.** An expiry arrives as an invalid sample, which only made the load an estimate.

**Fix.** A feeder with no valid position for 1.5 s is the last resort, and a single that needs it is alarmed. In the rerun the
entry had no expired bay, and the outcome equalled the control.

**Regression.** An independent tester of the fixes (a model) showed that a bad Quality of the power alone made a line
`unprotected`. A position that has a good Quality of its own now stays valid
(`SubscriberTest.AClosedFeederWithABadPowerQualityKeepsItsPosition`).
With one Quality for both, as in that tester's script, the false alarm remained.

**Second fix.** Such a sample stays invalid, so that no trip record or make-up trusts it. Its value now says that the device is in service and
reads closed, and the table counts the feeder as estimated if the flows into its bus show its load. If those are not measured, the alarm stays,
since the position is then really unknown. `CrossChecks.BayWithABadSharedQualityIsVerifiedWhileItsBusShowsItsLoad` failed without it.
That tester's script no longer exists, so it was not rerun.

**Tests.** `CrossChecks.EntryThatNeedsABayWithNoValidPositionIsAlarmed`.

# A restarted detector cancelled or reduced a shed on the local default

**Found by** an independent tester (a model).

**How it showed.** In a split, an import got 0 of 648 MW just after one of its detectors had restarted. With no controller, a detector that had missed four losses left 500 MW for 648 MW.

**Cause.** Its report lacked the roster or the earlier losses, and a degraded substation acts on the first report.

**Fix.** Until it holds a new table, its reports yield to its partner's, as with a disputed power. The reruns shed 648 and 656 MW.

**Cost.** If the partner is down or has restarted too, substations wait for 85 ms after the detection.

**Rejected.** Summing the events that it fetches at its start: they reach back only 10 s.

**Test.** `WanSplitInTwo.RestartedDetectorDoesNotCancelItsPartnersRoster` and `WanSplitOfControllers.DetectorThatHasMissedLossesReducesNoLaterShed`.

# A manual shed's replacement opened three times what was missing

**Found by** an independent tester of the history (a model).

**How it showed.** A jammed feeder of 7.6 MW was replaced by 6.2 and 16.3 MW, although its zone had a close fit.

**Cause.** The replacement took feeders in order until it reached the amount.

**Fix.** It uses the manual shed's own closest fit, and leaves out a last feeder of which over half would be excess.

**Tests.** `CommandOutcomes.ReplacementOfAManualShedIsTheClosestFit`, and `NearestFit`.

# The local default skipped usable feeders

**Found by** an independent tester of the core (a model), in two forms.

**How it showed.** 43 of 97.5 MW opened, and the frequency fell to 48.77 Hz.

**Cause.** A breaker that had once failed to open counted as commanded for good. And a feeder with a position, but no valid load since
the start, counted as 0 MW.

**Fix.** A failed breaker is usable again after 10 s, as the substation's last choice, so one that is still jammed displaces no other.
A feeder with no load measurement counts as nominal.

**Tests.** `DefaultEngineTest.BreakerThatHasFailedOnceIsUsedLast` and `FeederWithAPositionAndNoLoadMeasurementCountsAsNominal`.

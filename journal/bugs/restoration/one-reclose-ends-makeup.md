# One reclose ended a make-up

**Found by** an independent tester of the trip path (a model). The second cause was a lead from a review of the code.

**How it showed.** Three of five targets were jammed, and a recloser closed a fourth after 450 ms. Nothing was replaced: 25 of 125 MW, 48.56 Hz.

**Cause.** Any closed target counted as a restoration by hand. Likewise, a restoration of any zone ended every make-up.

**Fix.** A shed counts as restored once most of its opened feeders have closed, over 2 s after their command. After a gap in the lost
element's telemetry, one is still enough. A restoration ends only the sheds that have a feeder in its zone.

**Cost.** A reclosed target still counts as shed, so its own load is not replaced.

**Tests.** `Makeup.TargetThatItsRecloserClosesDoesNotEndIt` and `Makeup.RestorationOfAnUnrelatedZoneDoesNotEndIt`.

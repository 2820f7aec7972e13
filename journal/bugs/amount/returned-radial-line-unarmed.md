# A radial line that tripped just after its return shed nothing

**Found by** an independent tester (a model).

**How it showed.** 0.7 s after the return, the simulator shed nothing for 648 MW, and reached 48.34 Hz.

**Cause.** A table that has a line open counts its loss as 0.

**Fix.** The detector states the lost flow, and the table bounds it; see [the stated loss](../../stated-loss.md).

**Test.** `RadialSupplyTest.LineThatTripsJustAfterItsReturnIsShedFor` and `ReturnedLineAndItsImportAreOneLoss`.

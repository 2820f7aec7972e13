# A line that was no longer radial shed its whole supply

**Found by** an independent tester (a model).

**How it showed.** One circuit of an import closed, and the other opened 0.6 s later. 698 MW was shed with no supply lost.

**Cause.** The table had the line as radial, and a line's entry ignored its report.

**Fix.** The detector states that no supply is lost; see [the stated loss](../../stated-loss.md). The rerun shed nothing.

**Still open** if the site does not watch the parallel branch.

**Test.** `RadialSupplyTest.LineShedsNothingOnceItsParallelCircuitHasReturned` and `BothCircuitsAreShedForIfTheyTripJustAfterOneHasReturned`.

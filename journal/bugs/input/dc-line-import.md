# Imported DC lines had a wrong capacity, or a loss that does not exist

**Found by** an independent tester of the shed amount (a model).

**How it showed.** A line of 700 MW that carried 50 MW in the case shed nothing at 600 MW. One with both ends in one AC island
shed 450 MW, although no supply was lost.

**Cause.** `PMAX` was ignored, so real values were discarded as spikes. A contingency removed only one of the line's two
injections.

**Fix.** The capacity comes from `PMIN` and `PMAX`; the rerun shed 400 MW and held 49.28 Hz. A DC line within one island is
refused as a contingency, with that cause.

**Cost.** Such a line cannot be protected.

**Tests.** `MatpowerImportTest.DcLineHasTheCapacityOfItsLimitsAndIsNoContingencyWithinAnIsland`.

# The local default forgot a radial line's loss

**Found by** an independent tester (a model).

**How it showed.** With no controller, a loss of 324 MW after a radial line's got 89 MW.

**Cause.** Detectors summed only the contingencies with a `power_kw`, which a line lacks. The next report's start then reset every substation's sum.

**Fix.** They also sum radial lines, and count a line and the supplies behind it once. The rerun shed 330 MW.

**Test.** `RadialSupplyTest.LocalDefaultCountsTheLossOfALineTowardsTheNextLoss`.

# A supply that followed its radial line was shed for in full

**Found by** an independent tester (a model).

**How it showed.** With load behind the line, the pair shed for the supply's whole output, and not for the net export.

**Cause.** The rule takes the larger of the two, so that it does not depend on their order.

**Fix.** The supply's report states that it has lost nothing further; see [the stated loss](../../stated-loss.md).

**Cost.** A supply that opens within one path delay of its line, at another site, still counts in full.

**Test.** `RadialSupplyTest.ImportThatFollowsItsLineAddsNothingForTheLoadBehindIt`.

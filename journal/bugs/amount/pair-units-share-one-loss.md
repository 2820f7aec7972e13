# The bound on a triple's load deducted one loss for each of a pair's units

**Found by** a second reader of [the excess bound](../../excess-bound.md) (a model), while writing down its proof. It was never released.

**How it showed.** For a pair that trips two units of 300 MW, and a third member that loses both, the bound was up to 146 MW below the exact excess. Such a triple could have exceeded the safe surplus unchecked.

**Cause.** The rule deducts the third member's loss once from the units' loss. The bound deducted it from each unit. That differs if load behind a radial line makes its loss smaller than the output of its units.

**Fix.** Each of the pair's units gets an equal share of that loss.

**Test.** `ExcessBoundTest.CountsALossOnceForAllUnitsOfAPairThatItIncludes`.

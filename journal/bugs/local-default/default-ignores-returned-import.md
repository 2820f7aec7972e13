# The local default shed nothing for an import that had returned with its line

**Found by** an independent tester (a model).

**How it showed.** The import tripped 25 s after its radial line, and got 0 MW for 648 MW.

**Cause.** For 30 s, every report of the import was reduced by the line's loss.

**Fix.** Only its first opening since the line's is. A second one proves a return.

**Rejected.** A shorter window: a supply with load beside it can run on for many seconds.

**Test.** `RadialSupplyTest.LocalDefaultShedsForAnImportThatHasReturnedWithItsLine`.

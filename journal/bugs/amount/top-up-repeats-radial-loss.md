# A top-up shed a radial line's loss a second time

**Found by** an independent tester (a model).

**How it showed.** With no fault, 1,197 MW was shed for 648 MW, if the line opened in the 0.38 s before a snapshot and another event followed.

**Cause.** The table covered the line's event but not the later report of the import behind it. It kept the import armed for its return, so the carried report was a whole loss there.

**Fix.** See [the stated loss](../../stated-loss.md). The import's report states that it has lost nothing further. That needs format level 2, and the line's report at its detector. The rerun shed 552 MW in all.

A table that covered such a line at first also had no rule for the supply. That left the supply unarmed after a reclose, and was removed.

**Test.** `RadialTie.NextTableDoesNotShedAgainForTheInfeedsReport`.

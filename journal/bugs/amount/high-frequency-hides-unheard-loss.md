# A high frequency hid an unheard loss from the leader

**Found by** a developer (a model), in a review of the check for [an unheard loss](unheard-loss-keeps-headroom.md). It was shown only in a unit test.

**How it showed.** A supply's site fell silent 100 ms before a snapshot, and the frequency fell from 50.3 Hz at 0.4 Hz/s. The table kept its whole headroom.

**Cause.** The check counted only a fall below nominal.

**Fix.** Above nominal, it counts a fall of 0.04 Hz beyond the snapshot's own trend.

**Cost.** While a supply's site is silent, a table can be skipped just after the peak of a surplus.

**Still open.** A fall of under 0.02 Hz in 500 ms looks like the normal wander. To cover it, every table would have to give up about a tenth of its
headroom, or be computed again when a site falls silent. Neither was built.

**Tests.** `Tables.HiddenLossAboveTheNominalFrequencyGetsNoSecondHeadroom`, which failed without the fix, and the expected failure `SmallHiddenLossGetsNoSecondHeadroom`.

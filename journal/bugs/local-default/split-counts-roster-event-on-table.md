# In a split, the losses that followed one on a roster named the table

**Found by** an independent tester (a model).

**How it showed.** A radial line's loss was shed for on both sides: 1,169 MW for 648 MW. Of three overlapping imports, the second and third shed nothing.

**Cause.** To decide whether an event's targets are in reach, the detector counted the earlier events that had named a roster. The entry rule ignores those, so the real targets were across the split.

**Fix.** The detector ignores them too. The report of a supply behind the line also adds nothing; see [the stated loss](../../stated-loss.md).

**Test.** `WanSplit.RadialLineAndItsImportAreShedForOnce` and `WanSplitOfOneZone.LossesThatFollowOneOnARosterUseThatRoster`.

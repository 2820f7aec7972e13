# After a split, an event had the other side's version

**Found by** an independent tester (a model).

**Effect.** Every command of an event named version 5. The history had version 7, with targets that were never commanded.

**Cause.** The stated version was adopted only if the episode rule chose it from all stored events. The other side's earlier event names a newer one.

**Fix.** The rule is applied to the events that the substations can have heard: each earlier one that would have changed their version is left out. It is a new effect of the log, and so starts at format level 2.

**Limit.** An unheard event that would not have changed the version still counts in the stored entry. The selections show what really opened.

**Test.** `EachSideOfASplitKeepsTheVersionThatItsSubstationsState`.

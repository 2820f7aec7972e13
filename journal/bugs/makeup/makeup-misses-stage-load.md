# A make-up counted under-frequency trips as 0 MW

**Found by** the deterministic simulator, focused seed 73000122.

**How it showed.** A loss was reported late, after the stages had shed 210 MW of its 216. The make-up added 46 MW.

**Cause.** The controllers had restarted, so they had not measured those feeders, and took their loads from the event's table. That
table was from before a reclose, and had several of them open.

**Fix.** The load in the stored trip comes before the table's. The make-up is now 9 MW.

**Test.** `MakeupCountsStagesThatNeitherTheTableNorTheControllersMeasured`.

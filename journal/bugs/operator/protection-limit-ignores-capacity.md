# The import limit for an undetectable link was too high

**Found** by an independent tester of the tables (a model).

**Symptom.** It was 1,100 MW for 626, since the other link was at its capacity.

**Cause.** All links were scaled in proportion.

**Fix.** The others stop at their capacity. If some of them still have room, they would take more than their proportion, so the limit errs low.

**Test.** `ImportLimitOfAnUndetectableLinkAllowsForTheOthersCapacity`.

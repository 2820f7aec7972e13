# A loss on another island shed load on the main one

**Found by** an independent tester (a model).

**How it showed.** The interconnector of a pocket with no governor shed 325 MW on the main island. An island's unit shed 20 MW there while a main branch was at 97%.

**Cause.** The main calculation planned every contingency, and only some of its results were removed afterwards, for islands with a governor. The power flow takes an island with none to be de-energized.

**Fix.** `SeparatedElements` decides from the topology and the measurements which contingencies are elsewhere. They take no part in the main calculation, and their rules are empty. Those of an energized island with no calculation are alarmed.

**Wrong guess.** The first fix also took a de-energized island with nominal load for another island. An independent tester (a model) then got 0 MW for an import of 648 MW that had returned with its line. Such a supply is again expected on the main island, so one that restarts on its own island can still shed there.

**Test.** `SmallGrid.InterconnectorOfAnIslandWithNoGovernorShedsNothingOnTheMainOne` and `LossOnAnotherIslandGetsNoReliefOfTheMainOne`.

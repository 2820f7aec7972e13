# The main island's storm budget withheld another island's entry

**Found by** an independent tester (a model).

**How it showed.** After three lines of the main island, an island's unit got 0 of 70 MW, and the island fell to 48.25 Hz.

**Cause.** An island's entries are constraints, which the budget withholds as relief.

**Fix.** From format level 2, the rule marks those contingencies. They use no budget, and none withholds them. The rerun shed 70 MW, and held 49.11 Hz.

**Test.** `SmallGrid.StormBudgetOfTheMainIslandWithholdsNothingOnAnother` and `RuleAgreement.HoldsForAnotherIsland`.

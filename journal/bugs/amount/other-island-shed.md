# Load on another island was shed for a loss on the main one

**Found by** an independent tester of the shed amount (a model).

**How it showed.** 202 of 332 MW opened on a separate island, from a `verified` table, and the frequency fell to 48.17 Hz.

**Cause.** The balance and the frequency response spanned all islands.

**Fix.** Only the main island is armed and gives governors. A loss of supply elsewhere is alarmed. The rerun shed all 345 MW on
the main island, and held 49.47 Hz.

**Cost.** Lines on another island get no relief.

**Tests.** `SmallGrid.AnotherIslandGivesNeitherFeedersNorGovernorsToALoss` and
`LossOnAnotherIslandIsAlarmedAndShedsNothingOnTheMainOne`.

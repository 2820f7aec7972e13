# Withheld relief could miss its last feeder

**Found by** a developer, in the rerun of an independent tester's case (a model) in which a restoration had cancelled withheld relief.

**How it showed.** An entry of three 25 MW feeders was withheld in full. Two opened later, and the branch stayed at 104%.

**Cause.** The tolerance was a share of what the entry had shed, here 0. The table had 74.994 MW, so meter noise barred the third feeder.

**Fix.** Withheld relief has the same 3% tolerance.

**Test.** `Makeup.WithheldReliefIsCompleteAlthoughItsLoadHasDrifted`.

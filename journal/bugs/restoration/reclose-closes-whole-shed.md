# The over-frequency reclose closed the shed for supplies that were still lost

**Found by** an independent tester (a model), on real processes. Release 0.3 does not have it.

**How it showed.** Four supplies tripped, and one of 214 MW returned. 348 of 397 MW reclosed, and the frequency loop shed 159 MW again.

**Cause.** The [steep gain](../../returning-supply.md#the-rate) had been tuned only where the whole shed is the surplus. One scan then added over 1 to every integral.

**Fix.** One scan adds at most 0.5, times the largest supply's share of the recent losses. Each row has 36 returns of a single lost import, and 24 of one among two to four, with filters of up to 500 ms:

| rule | single: over 51.5 Hz | several: over 51.5 Hz | shed again | MW | by the stages |
| --- | --- | --- | --- | --- | --- |
| No steep gain, as in release 0.3 | 4 | 3 | 7 | 1,167 | 1 |
| The steep gain | 0 | 3 | 19 | 4,309 | 3 |
| With steps of at most 0.5 | 0 | 4 | 9 | 2,604 | 2 |
| With steps of at most 0.3 | 4 | 4 | 8 | 1,359 | 2 |
| With the share alone | 0 | 2 | 14 | 1,864 | 1 |
| **With both** | 0 | 4 | 5 | 879 | 0 |
| On new seeds: no steep gain | 4 | 0 | 5 | 349 | 0 |
| The steep gain | 0 | 0 | 17 | 2,591 | 2 |
| **With both** | 0 | 0 | 2 | 135 | 0 |

What remains is in the known issues. The excursions after several losses, up to 51.85 Hz, came with every rule and are not diagnosed.

**Test.** `Disturbance.RecloseKeepsTheShedForTheSuppliesThatAreStillLost`.

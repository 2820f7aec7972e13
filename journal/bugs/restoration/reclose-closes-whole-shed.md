# The over-frequency reclose closed the shed for supplies that were still lost

**Found by** an independent tester (a model), on real processes. Release 0.3 does not have it.

**How it showed.** Four supplies tripped, and one of 214 MW returned. 348 of 397 MW reclosed, and the frequency loop shed 159 MW again.

**Cause.** The [steep gain](../../returning-supply.md#the-rate) had been tuned only where the whole shed is the surplus. One scan then added over 1 to every integral.

**Fix.** The steep gain applies only if the largest supply, or 1.3 times the surplus that the slope shows, is 90% of the recent losses. Otherwise the rate is that of release 0.3.

Each row has 36 simulated returns of a single lost import, 24 of one among two to four, and 24 of all of those, with filters of up to 500 ms:

| rule | over 51.5 Hz: single | all | one of several | those: shed again | MW | by the stages |
| --- | --- | --- | --- | --- | --- | --- |
| No steep gain, as in release 0.3 | 4 | 9 | 3 | 7 | 1,167 | 1 |
| The steep gain | 0 | 5 | 3 | 19 | 4,309 | 3 |
| With at most 0.5 for each scan | 0 | | 4 | 9 | 2,604 | 2 |
| With at most 0.3 | 4 | | 4 | 8 | 1,359 | 2 |
| At most 0.5, times the largest supply's share | 0 | **21** | 4 | 5 | 879 | 0 |
| The chosen rule, with the base rate times the share | | 5 | 4 | 5 | 590 | 0 |
| **The chosen rule** | 0 | 5 | 3 | 7 | 1,167 | 1 |
| On new seeds: release 0.3 | | 5 | 1 | 7 | 979 | 1 |
| **The chosen rule** | | 3 | 1 | 7 | 973 | 1 |

**My first fix was the fifth row.** I had tried no case in which all of several supplies return, and the tester then showed 51.96 Hz. The sixth row is a little better than the chosen one, but can be slower than the release.
What remains is in the known issues.

**Tests.** `Disturbance.RecloseKeepsTheShedForTheSuppliesThatAreStillLost` and `RecloseKeepsTheLimitIfSeveralImportsReturnTogether`.

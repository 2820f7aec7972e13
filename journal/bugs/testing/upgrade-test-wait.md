# The upgrade test skips the 5 s after a loss (U2)

**Found by** CI, which failed `test_shed_feeders_are_restored_and_new_losses_are_shed_for[1]`. The test was then made to wait for a
table with headroom. An independent reviewer (a model) ran losses without that wait, on real processes built before this round's fixes.

| Loss of a 200 MW import | Runs | Shed |
| --- | --- | --- |
| 0.3 s or 2 s after a restoration | 1 each | 150 MW |
| 1.9 s or 3.5 s after that loss | 1 each | 200 MW |

**Result.** No wrong shed was seen. Each came from the table, matched its entry's MW, and was within the test's limits of 100 to 200 MW.

**Cause, inferred and not reproduced.** Without headroom the entry covers the whole import. The entries were 199.99 MW, so meter noise
may add a fifth feeder of 50 MW, which exceeds the test's limit.

**Verdict.** The test with the wait is less strict, since it no longer covers that interval. Two runs do not exclude an occasional
250 MW shed. The line's loss was not run.

**Test.** `test_a_loss_just_after_another_is_shed_for_within_one_feeder` trips within that interval, with the bound that the brief gives.

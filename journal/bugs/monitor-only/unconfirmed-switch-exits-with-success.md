# `rasctl monitor-only on` succeeded although no substation was blocked

**Found by** an independent tester (a model).

**How it showed.** The controllers crashed just after the commit, and a minority restarted. The command exited with 0, and the next loss opened 29 feeders.

**Cause.** The wait accepted stale answers, and did not compare the position with the requested one. A controller that had not caught up answered with its provisioned position.

**Fix.** The wait and `model provision` take only current answers, and another position is a failure. A controller that has not caught up answers 503.

**Test.** `test_cut_off_controller_refuses_or_labels_its_answers`.

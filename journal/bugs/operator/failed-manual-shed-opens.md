# A manual shed was answered `failed`, and then opened

**Found by** an independent tester of the records (a model).

**How it showed.** With slow disks, a zone returned just before the end of the shed's 6 s. The answer was `failed`, and 57 MW opened.

**Cause.** The outcome was decided from the applied orders, while the leader's replacement was still being committed.

**Fix.** A manual shed does not fail while the leader has a plan or an unapplied order.

**Test.** `CommandOutcomes.ManualShedDoesNotFailWhileItsReplacementIsBeingCommitted`.

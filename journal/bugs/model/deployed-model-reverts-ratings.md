# The restore procedure reverted a rating that the backup had

**Found by** an independent tester of the operator's procedures (a model). A rating was lowered from 680 to 560 MW, and a backup made. After its restore,
the documented commit of `authority/grid.json` put 680 back. The line's loss then left 116% of the real rating, with no alarm.

**Cause.** Only `model provision` writes that file, and a rating needs no provisioning. So the file can be older than the backup.

**Fix.** The commit compares the file with the stored revision that the deployment was provisioned for. If they are equal, the history
includes the file, and it is ignored with a note. The number alone is not enough, because a restore uses numbers again.

**Rejected.** Writing the file at every commit: the deployment is kept offline, and the API commits too.

**Test.** `test_deployed_model_does_not_revert_a_later_revision_of_the_backup`.

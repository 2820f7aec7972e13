# A backup of release 0.1 closed a feeder that a crew had opened

**Found by** an independent tester of the operator's tools (a model). A feeder was shed at the upgrade, then restored, and opened by a crew. Its substation was
replaced, and the backup from before the upgrade was restored. A restoration closed it.

**Cause.** [The rule for an old log](backup-ledger-closes-local-opening.md) exempted every log that ends with a table of 0.1.

**Fix.** The exemption needs the next table to have the next version. After a restore it skips those that the field has had.
A time limit would not tell a slow upgrade from an early restore.

**Cost.** If the upgrade itself skips a version, feeders that were shed at the time must be closed locally.

**Still open.** A rollback puts every node's old data back, so a second upgrade looks like the first. The procedure now restores all feeders beforehand.

**Tests.** `test_released_backup_closes_no_local_opening_at_a_replaced_substation` failed without the fix.
`test_second_upgrade_after_a_rollback_closes_no_local_opening` is expected to fail.

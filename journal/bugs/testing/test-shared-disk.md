# Upgrade tests depended on a shared disk

**Found by** a developer (a model), while other builds ran on the host. In three concurrent runs of
`test_shed_feeders_are_restored_and_new_losses_are_shed_for`, `rasctl restore` reported a partial restoration.

**Cause.** The one log that was read has `disk_failure`, and then `table_stale` twice. Feeders close only with a new table, so the command was overdue.

**Fix.** The upgrade, multi-host and promise tests keep their files in memory, as the cluster tests do.

**Cost.** These tests no longer sync to a real disk. The operator and interoperability tests still do.

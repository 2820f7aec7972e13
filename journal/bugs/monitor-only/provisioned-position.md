# A second `rasctl init` released a pilot

**Found by** an independent tester (a model).

**How it showed.** With the data kept, `init --monitor-only` started every node released if the switch had ever been set off. And `init` without the flag released a pilot at a substation that had no WAN.

**Cause.** The provisioned position was dated at the epoch, so any stored one outranked it. A substation never journalled it.

**Fix.** `init --monitor-only` dates the position, and a substation journals it. The controllers then commit it as they do after a restore. The replicated state takes its first position from the first version's header.

**Rejected.** The date alone. A change is dated after the present position, so a replay of the log would have dated the old release after the new provisioning.

**Cost.** The clock of the provisioning host must be later than the last change.

**Test.** `test_only_a_monitor_only_position_has_the_time_of_init`, `MonitorOnlyTest.ProvisionedPositionSurvivesFilesThatLackIt`, `MonitorOnly.ReplayOfTheLogDoesNotDependOnTheProvisionedPosition`.

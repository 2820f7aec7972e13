# An old local default let a stage open a protected feeder

**Found by** independent testers of the operator's tools (models).

| trigger | cause | fix |
| --- | --- | --- |
| The upgrade from 0.1, before a quorum exists | That default is an arming table, which names no protected feeder. | Its balance list has every sheddable feeder, so a stage opens no other. |
| A substation without WAN restarts on new files that add a protected feeder | Its older stored default replaced the provisioned one. | A default with fewer feeders lifts no protection of one with more. |
| The same, if the files protect a feeder and add none | Nothing told which default is the later one. | The stored default names the provisioned one. If that has changed, both protect until a version names a default. |

**Failed attempt.** A tester of the second fix (a model) showed that it also kept a protection that was lifted after a restore from
backup. The default that a version names now always decides.

**Rejected.** Preferring the provisioned default: the other substations' shares, and the committed settings, can be those of the stored one.

**Cost.** On the default of 0.1, stages also spare inhibited feeders and those with no nominal load. After new files or an upgrade, a protection that was lifted since the provisioning applies until the first table.

**Tests.** `DefaultEngineTest.NewFilesProtectAFeederThatTheStoredDefaultDoesNot`, `DefaultEngineTest.AStageOpensOnlyAFeederThatAStoredArmingTableLists` and `DefaultProtectionTest.ADefaultOfAnEarlierModelLiftsNoProtection`.

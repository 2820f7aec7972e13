# An old local default let a stage open a protected feeder

**Found by** independent testers of the operator's tools (models).

| trigger | cause | fix |
| --- | --- | --- |
| The upgrade from 0.1, before a quorum exists | That default is an arming table, which names no protected feeder. | Its balance list has every sheddable feeder, so a stage opens no other. |
| A substation without WAN restarts on new files that add a protected feeder | Its older stored default replaced the provisioned one. | A default with fewer feeders lifts no protection of one with more. |

**Failed attempt.** A tester of the second fix (a model) showed that it also kept a protection that was lifted after a restore from
backup. The default that a version names now always decides.

**Rejected.** Preferring the provisioned default: the other substations' shares, and the committed settings, can be those of the stored one.

**Cost.** On the default of 0.1, stages also spare inhibited feeders and those with no nominal load.

**Limit.** A default does not name its model. If new files protect a feeder and add none, the stored default still decides.

**Tests.** `DefaultEngineTest.AStageOpensOnlyAFeederThatAStoredArmingTableLists` and `DefaultProtectionTest.ADefaultOfAnEarlierModelLiftsNoProtection`.

# After a restore from backup, a restoration ignored a lost element

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A loss followed the backup. After the restore, `rasctl restore` closed 150 MW although the import was back at only 0 MW. With a lost line
that the first model had out of service, it left 118%.

**Cause.** The reserve and the ratings are checked only while an element is out, and only a stored event showed these two kinds of outage.

**Fix.** If a shed feeder has no stored trip, its event can be missing too, so every contingency counts as having had one. In both reruns the feeders stayed open.

**Regression.** The first version took a load of 0 MW for a missing trip, as an independent tester of the fixes (a model) found.
`StoredTripOfAnUnloadedFeederMakesNoIdleSupplyLost` keeps that case.

**Cost.** Such a restoration is also checked if a monitored unit is idle for another reason.

**Still open.** The check then uses the feeders' nominal load, and left 104% where they had carried twice that. To hold them instead would block every such
restoration while any element of the grid is out. The substation would have to keep and report the load.

**Tests.** `IdleSupplyTest.IdleSupplyCountsAsLostIfTheHistoryLacksAnEvent`, and the expected failure `RecloseCheckKnowsTheLoadOfAShedThatTheBackupLacks`.

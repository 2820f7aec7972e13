# A make-up ignored good evidence

**Found by** reading the code, for the findings of independent testers (models) on slow devices and on dead substations.

| effect | cause | fix |
| --- | --- | --- |
| From 2 s after an event, no target of a substation that reports once a second was replaced. | Each of its reports counted as the end of an outage, after which the leader waits a second. | Only a gap that is abnormal for the substation counts. |
| For two minutes after a restoration, one dead substation with a shed feeder stopped every make-up from flows. | An unseen reclose would hide a shed, and that test covered the whole grid. | It covers only the measured area. |

**Tests.** `Makeup.LateEvidenceFromASubstationThatReportsOnceASecondCounts` and `Makeup.DeadSubstationWithAPendingRestorationDoesNotHideAnotherArea`.

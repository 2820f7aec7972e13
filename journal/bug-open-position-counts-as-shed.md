# An open position counted as shed load

**Found by** an independent tester of the field equipment (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| A target's contact read open while its meter measured 25 MW. A circuit stayed at 114%. | The meter of an open feeder was ignored. | A value that still changes 1.2 s after the opening, at 80% of the load or more, makes the target a failure. It is replaced and alarmed, and tables count its load. |
| An event came during a 600 ms close. 325 MW were stored as tripped, and 200 MW were open. | The position from before the close was taken as the trip's result. | The trip has no result until the breaker is seen closed. It is then reported as failed, and replaced. |

**Rejected.** Withholding the confirmation while a meter still reads load would delay it for every meter that lags its breaker.

**Limit.** The history keeps the `tripped` record of a false contact, beside its exclusion.

**Tests.** `Makeup.TargetsThatCarryLoadBehindAnOpenContactAreReplaced` and `RestorationTest.TripDuringASlowCloseIsReportedAsFailed`.

# An open position counted as shed load

**Found by** an independent tester of the field equipment (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| A target's contact read open while its meter measured 25 MW. A circuit stayed at 114%. | The meter of an open feeder was ignored. | The target has failed if its meter still reads 90% of the load after 2 s, and its substation's inflow shows that load too. It is replaced and alarmed, and tables count its load. |
| An event came during a 600 ms close. 325 MW were stored as tripped, and 200 MW were open. | The position from before the close was taken as the trip's result. | The trip has no result until the breaker is seen closed. It is then reported as failed, and replaced. |

**Failed attempt.** The first fix believed the feeder's meter alone, after 1.2 s. An independent tester of the fixes (a model) showed that
meters which lag by 1.6 s, or average over 10 s, then took a 125 MW shed to 225 MW.

**Rejected.** Withholding the confirmation while a meter still reads load would delay it for every meter that lags its breaker.

**Limit.** The history keeps the `tripped` record of a false contact, beside its exclusion.

**Tests.** `MakeupWithOpenContacts` and `RestorationTest.TripDuringASlowCloseIsReportedAsFailed`.

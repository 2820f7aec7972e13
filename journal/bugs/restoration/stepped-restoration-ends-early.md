# A restoration ended while its steps made progress

**Found by** an independent tester of the clients' records (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| It ended with 40 of 95 feeders open, two minutes after a zone had been silent for 5 s. | Progress was a new minimum of the deferred feeders, which left out silent ones. | Progress is any fall in the number of pending feeders. |
| After a restart of all controllers it was `partial`, while its feeders went on closing. | The outcome was judged before the first snapshot had deferred a feeder. | A controller that has started waits five table periods. |

**Tests.** `Restorations.StepsOutlastABriefSilenceOfTheirSubstations` and `Restorations.StepsStayInProgressAcrossARestart`.

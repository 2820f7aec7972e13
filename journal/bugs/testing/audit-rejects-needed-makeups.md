# The audit rejected make-ups that were needed

**Found by** the deterministic simulator. A model that had not written the changes approved the form of each.

Each is now a counted excuse, and the sheds themselves are unchanged. `ExcuseTest` has a case for each, with and without its evidence.
The excuses of P5 have bounds in MW; that of "P8 needed make-up" has none. For the last two rows the bound is all that the table left out, which can exceed
what the overload needs. The last one would also hide a table that assumes too much power.

| seeds | the make-up | what the audit missed |
| --- | --- | --- |
| 7158, 91000441 | shed for a second loss that no detector reported | It looked for such a loss only up to 400 ms after the episode. |
| 73000094 | offset a reclose | It read only the last event's table. |
| 81000208 | replaced targets that depend on the events' order | It excused their trips, but not their replacements. |
| 91000104 | shed 57 MW of withheld relief, at loadings of 104 to 112% | Two versions withheld 25 and 28 MW for different lines. It counted their three common feeders once. |
| 95000075 | shed 43 MW, at loadings of 113 to 115% | Units at their minimum output looked frozen, so the table assumed their nominal output. A smaller loss leaves its relief to the make-up. |

## Other seeds

| seeds | cause | expected failure |
| --- | --- | --- |
| focused 91000298, broad 97000297 | A load step, or the lines' return, ended the overload about 0.4 s before the trips, while the order was planned or on its way. | `OverloadThatEndsJustBeforeTheOrderGetsNoMakeup` |
| broad 285 | Jammed targets opened on a stage's repeated command, about 30 ms before the leader planned their replacement. | `BreakerThatOpensAfterOneSecondAddsNothingToTheShed` |
| focused 97000048 | A breaker test restarted the leader's wait for steady flows. | none: [fixed](../makeup/breaker-test-delays-makeup.md) |
| focused 97000101 | The local default had opened most of the next event's targets, and no controller ran. | `TableCountsWhatTheLocalDefaultShedAfterItsSnapshot` |
| broad 139 | A needed make-up for a second loss, whose report a partition delayed by 2 s. | `AuditAcceptsAMakeupForASecondLossThatIsReportedLate` |
| focused 89 | A substation got the report with the newer table only after its hold. | `VersionIsTheSameIfEveryCopyOfThePreferredReportIsLost` |
| broad 95000093 | An event arrived after the entries around it were [final](../amount/late-event-splits-episode.md). | `LateEventJoinsTheFinalEpisodeThatItOverlaps` |
| focused 85 | A line opened with too little power to count as a loss, and its relays reported 2.9 MW. Nothing tripped. The audit accepts that only within 1 s of another loss. | `AuditAcceptsTheEventOfAnElementThatOpensJustBelowItsPickup` |

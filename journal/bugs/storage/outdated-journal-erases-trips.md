# Confirmed trips were dropped from the ledger, or left unproven

**Found by** independent testers of the operator's tools and of earlier fixes (models).

| how it showed | cause | fix |
| --- | --- | --- |
| A substation booted on a read-only disk, tripped 150 MW and restarted. No feeder was then shown as shed. | The journal of its earlier clean stop made the openings `local`. | Such an opening has the journal's time, and rules out no confirmed trip after it. |
| After a substation's crash and two controller outages, its trips could not be restored. | The first outage gave the ledger the journal's time, and the second needed a later one. | An equal time proves the trip. |
| A restoration said that feeders must be closed locally, and closed them when their substation returned. | The message did not tell a doubted trip from one that was not yet reported. | It says that unheard feeders may still close. |

**Open.** A journal that could not be written still shows a trip after a crew has closed and opened the feeder. Only the ledger contradicts it, so after a restore
from backup a restoration closes the feeder. The controllers would have to correct the journal, which was not built. `LocalOpeningThatAReadOnlyJournalMissedStaysOpenForAnOldLedger` is the expected failure.

**Tests.** `RestorationTest.ConfirmedTripOfARunThatCouldNotWriteItsJournalIsRestored`, and in `Restorations`: `LocalOpeningFromAnOutdatedJournalErasesNoLaterTrip`,
`TripInTheJournalOfACrashedSubstationOutlastsTwoControllerOutages` and `FeederThatItsSilentSubstationCanStillConfirmIsNotLeftToACrew`.

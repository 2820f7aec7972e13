# A restoration closed a feeder on the strength of an inferred trip

**Found by** an independent tester of the restoration fixes (a model).

**How it showed.** A substation crashed under 600 ms before an event, a crew opened a target, and the substation was back within 5 s. A
restoration closed the feeder.

**Cause.** The ledger took telemetry for proof: the feeder was first seen open soon after the command, and its substation was not yet
overdue. The same held for a manual shed. Reading the substation for the same mistake found two more. Without a journal, a command
before the first position counted as the cause of the opening. After a crash, an opening that the journal had in doubt was left to the ledger.

**Fix.** Only a substation's confirmation or heartbeat proves an opening. The substation refuses both other cases. The restoration's
message names a feeder in doubt at once.

**Rejected.** A shorter limit than 600 ms: the crash can come while the notice is in flight, and an immediate restart leaves no gap in the
telemetry. A journal write before the command puts the disk on the trip path.

**Cost.** A substation that crashes between a command and its confirmation leaves that feeder to be closed locally.
`ManualTripWhoseConfirmationIsLostIsRestored` closed on telemetry alone; it now needs the heartbeat.

**Limit.** The history still stores the opening, as an inferred trip.

**Tests.** `Restorations.TargetThatACrewOpensJustAfterItsSubstationCrashesStaysOpen`, `InferredTripIsRestoredOnlyOnceItsSubstationReportsIt`,
`RestorationTest.CommandBeforeTheFirstPositionWithoutAJournalProvesNoOpening` and `UnprovenOpeningStaysOpenAfterACrash`.

# A manual shed ended as failed although its feeders had opened

**Found by** an independent tester (a model).

**How it showed.** A zone could not send while a manual shed opened its feeders and a crew closed them. The command was `failed` for good, beside its stored trips.

**Cause.** When the link returned, the closed positions arrived up to 2 s before the repeat of the confirmations, and counted as failures after 1 s.

**Fix.** A substation repeats an unacknowledged trip within 500 ms of each closed position of its breaker. For 2.4 s after a substation is heard again, a closed
target with no record is `unconfirmed`.

**Options and wrong guesses.** Revising `failed` would break the promise that it is final.

**Cost.** A shed that never arrived is `failed` 1.4 s later.

**Tests.** `CommandOutcomes.ManualShedThatACrewUndidUnheardDoesNotFail`, `StalledOutcomeTest.UnacknowledgedTripFollowsEachClosedPosition`.

# A late event's CSV file listed the frequency loop's trips twice

**Found** by an independent tester of the clients (a model).

**Symptom.** It had 68 rows `tripped` for 54 openings.

**Cause.** A target that was found open had a row beside that of the trip which opened it.

**Fix.** The row with no record is left out.

**Test.** `SequenceOfEventsListsATargetThatAStageOpenedOnce`.

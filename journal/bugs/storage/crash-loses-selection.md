# A crash within 4 s of an event lost the selection

**Found by** an independent tester (a model).

**Effect.** With no controller running, substations that crashed 2.5 s after a loss had stored their trips, but not their selections.

**Cause.** A selection is stated when its event expires, after the trips' write. Its own write was deferred by 4 s, so that thousands of nodes do not write at once.

**Fix.** The journal has every selection with a target from 100 ms after it is made. That is usually the write that stores the trips. An empty selection is written after 1 s without an acknowledgement.
Writing those at once was rejected: every substation states one for a held event.

**Test.** `SelectionSurvivesACrashJustAfterTheTripDeadline`.

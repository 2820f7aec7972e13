# A restoration that closed nothing ended the make-up for a run-down

**Found by** a tester of [an earlier fix](run-down-reclose-not-replaced.md) (a model).

**How it showed.** An operator requested a restoration during a run-down, and it closed nothing. The load of the over-frequency reclose was not replaced: 48.73 Hz.

**Cause.** The request itself ended the make-up, although the lost supply can hold a restoration.

**Fix.** During a run-down, a request ends it only once one of the shed's feeders has closed other than by the over-frequency reclose. That is judged from
the event on, so a second request does not revive it.

**Cost.** The reclose alarm names no feeder. A close at such a substation counts as the restoration's if a table had listed any reclose by then, or if
the history has dropped the table of that time, after about a minute.

**Tests.** `RunDownMakeup.RestorationThatClosesNothingDoesNotEndIt` and `OverfrequencyRecloseAfterARestorationRequestDoesNotEndIt` failed without the fix.
Nothing may open in `RestorationThatClosesAFeederEndsItDespiteASecondRequest` and `RestorationAtASubstationWithTheRecloseAlarmEndsIt`.

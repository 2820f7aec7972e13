# A later opening rewrote a failed target as tripped

**Found by** an independent tester of the clients (a model).

**How it showed.** Six of an event's 17 targets failed. A manual shed opened them 25 s later, and the stored report then had 17 `tripped`.

**Cause.** Until a later event, any open position counted as the event's trip, for the whole minute in which it is tracked.

**Fix.** Once a target has been shown closed a second after its final report, only its substation's confirmation makes it `tripped`.

**Option not built.** A time limit on the telemetry would lose the trip of a substation that was cut off just after its command.

**Open.** A controller that starts after the other opening has not seen the target closed. A tester of the fix (a model) restarted all of them within the minute, and the
targets became `tripped`: `Restorations.FailedTargetThatOpensMuchLaterStaysFailedAcrossARestart`.

**Test.** `Reports.FailedTargetThatOpensMuchLaterStaysFailed` failed without the fix.

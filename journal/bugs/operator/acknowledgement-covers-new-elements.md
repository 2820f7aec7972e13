# An acknowledgement covered elements that failed during a restart

**Found by** an independent tester of the clients' record (a model).

**How it showed.** `node_silent` was acknowledged for one substation. All controllers restarted, the rest of the zone died, and the alarm stayed acknowledged.

**Cause.** A controller that has just started accepts any stored acknowledgement, which had no elements.

**Fix.** The acknowledgement stores the elements, and such a controller accepts it only if it has all of the present ones.

**Cost.** An appended member of the command and of the snapshot. An acknowledgement of an earlier build is accepted as before.

**Test.** `SilentNodeAlarm.ANodeThatFailsDuringARestartOfAllControllersIsUnacknowledged`, which failed without the fix.
The tester's script passes now.

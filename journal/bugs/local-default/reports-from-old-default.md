# A restarted controller reported the targets of an old local default

**Found by** an independent tester of the trip path (a model).

**How it showed.** The priorities were changed, all controllers crashed, and two restarted. For an event on the local default, 3 of 3
unreachable targets were never reported, and 18 other feeders were reported as unreachable.

**Cause.** Without a quorum the log is not applied, so the controller took the provisioned default for the one in force.

**Fix.** It searches its log for the newest default, as it did for the recent versions. If an event names a newer default than it holds,
it reports only confirmed targets, and raises `unknown_event`.

**Cost.** After a restart the log is read once more, at 1 MiB a tick.

**Tests.** `ReportsOnTheDefault`.

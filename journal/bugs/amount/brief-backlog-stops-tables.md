# A brief backlog of telemetry stopped the tables

**Found by** a tester (a model) of the [fix for backlogs](table-from-telemetry-backlog.md), which caused it.

**How it showed.** With all controllers paused for 0.7 s in every 1.7 s, the tables stopped, and the field used its local default.
A rated run with no fault active twice skipped a table with "only 0 of 1200 substations are heard", probably for the same reason.

**Cause.** One tick with a backlog counted every substation as silent. That restarted the wait of one telemetry period that follows a general silence,
which is longer than the 800 ms in which a snapshot can be taken.

**Fix.** A backlog only defers the snapshot, and leaves the count of heard substations as it was. It counts as silence once it has lasted for a telemetry
period, or once the delay reaches a table period, which is also the limit for a pause. A leader that stays behind therefore still yields.

**Option not built.** Judging silence as of the time up to which the queue has been read. The snapshot judges it at its own time, and would have armed few substations.

**Measured** on 24 substations, one run each: 1 table in 34 s of such pauses before the fix, and 12 after it, of 17 slots.

**Cost.** If the socket's 32 MB overflow within a backlog of under 2 s, the next snapshot can have samples that are older by that time.

**Tests.** `Tables.TablesFlowBetweenBriefBacklogsOfTelemetry` and `NoSnapshotIsTakenDuringABriefBacklogOfTelemetry` failed without the fix.
`LeaderWithABacklogOfTelemetryYields` has a lasting delay of 700 ms too.

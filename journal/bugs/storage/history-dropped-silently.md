# Retention dropped acknowledged records

**Found by** a review of the documents (a model). Beyond the limits of the history, each new record dropped the oldest, and nothing said so.

**Cause.** Every controller holds the whole history in memory and in each snapshot, so it must be bounded.

**First attempt.** `history_full` at 90% of each limit. The records were still lost.

**Fix.** Each controller writes what a log entry expires to one file of JSON lines, on a thread of its own. Until that is durable, the
records are in its log or in its snapshots, so no crash loses them. A failed write raises `disk_failure` and is repeated.

**Rejected.** Delaying the snapshot until the archive is written needs no new format, but an unwritable archive would then let the log
grow by 8 MiB every seven minutes.

**Cost.** An appended member of the snapshot, and disk space that is never reclaimed. The API does not serve the archive. A controller
that catches up from a snapshot lacks the files that the snapshot's author had already written.

**Tests.** `Archive.RecordsBeyondTheLimitAreArchivedAfterAnAlarm`, `Archive.UnarchivedRecordsSurviveSnapshotsAndRestarts`, and
`test_settings_beyond_the_limit_reach_the_archive_despite_a_failed_write` on real processes.

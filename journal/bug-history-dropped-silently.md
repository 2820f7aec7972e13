# Retention dropped acknowledged records with no warning

**Found by** a review of the documents. Beyond the limits of the history, each new record dropped the oldest, and nothing said so.

**Cause.** Every controller holds the whole history in memory and in each snapshot, so it must be bounded.

**Fix.** Only in part: `history_full` is raised at 90% of each limit. There is still no archive, and the README lists that as a
known issue.

**Cost.** One walk of the events each second.

**Tests.** `StoredHistory.RecordsBeyondTheLimitAreDroppedAfterAnAlarm`.

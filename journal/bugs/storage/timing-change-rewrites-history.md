# A change of the timing rewrote stored events

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An event was stored with version 3 and 100 MW. After the documented change to a shorter `table_life_ms`, it had
version 0, 113 MW and two targets that had never been selected. During the rolling restart, two controllers gave different answers.

**Cause.** The log holds reports, and each controller derives the versions and episodes when it applies them. That used the configured
timing, and a start replays the log since the last snapshot.

**Fix.** Each version is committed with its leader's table life, table period and event life. The history keeps those, and derives with them.

**Not built.** A snapshot before the change would keep old events, but controllers with different files would still differ on new ones.

**Cost.** Three appended numbers in each table's log entry and in the snapshot. Entries that an earlier build wrote are still replayed with
the configured timing, until the log is compacted. The ledger's window for a late confirmation also still follows the configuration.

**Test.** `EventOnAnOldTable.ShorterTableLifeRewritesNoStoredEvent`.

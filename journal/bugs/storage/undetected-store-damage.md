# Some damage to the store went unnoticed

**Found by** an independent tester of storage (a model). One flipped bit in the write-ahead log lost a sole controller's settings
change, with no log line. A zeroed free-list page left a controller recovering for ever.

**Cause.** SQLite takes any wrong checksum in its log for a torn write, and drops the rest. The load read only live rows, and a
write that met corruption was only retried.

**Fix.** The load scans the log for a valid transaction after a damaged one, and runs `integrity_check`. A damaged store is moved
aside, and the transactions before the damage are kept. Corruption that a write meets makes the next write replace the files.

**Cost.** The load reads the database twice. Damage to the very last transaction cannot be told from a torn write; the peers have
that data. A sole controller still loses the commits after the damage, but says so.

**Tests.** `RaftStoreTest.FlippedBitInTheWriteAheadLogIsReportedAndTheFileIsKept`,
`RaftStoreTest.DamageThatOnlyAWriteWouldMeetIsFoundByTheLoad`.

# Disk use, restart time and failover

## Problem

The retention limits were meant to bound the disk and the restart, but no run had lasted until the
first compaction, let alone until a limit.

## Method

Real time would take days, and real tables 43,200 computations a day. So one computed table is
committed again under new numbers, through the real consensus log, history and SQLite store, with
a minute of tables in each write. At the end of each day the files are copied as a crash would leave
them, and three real controllers start from the copy, one with an empty disk.

The disk stopped growing on day 3, when the history reached 600,000 records, and SQLite reuses its
free pages. Nothing was unbounded. What grew with the history was the main thread's work: the
snapshot's encoding, decoding and copying, and the search for an event. They are in
[report-deadline.md](report-deadline.md).

Left as it is: a full history is rewritten after every 8 MiB of log, which is 27 MB every seven
minutes. A larger threshold would write less, and replay more at a start.

## Failover

A new leader is ready after about 1 s, and takes a slot that is at least 600 ms away, so the expected
worst case is 1.1 + 0.6 + 2 = 3.7 s. In the first 144 faults, 143 took at most 3.9 s. One took 5.6 s:
all four controllers finished the write of the new table 1.4 s late, within 20 ms of each other,
which only their shared disk explains, and the leadership changed once more. The long-run benchmark
and builds were using that disk. A second 144 faults had one of 7.4 s, with `disk_failure` raised on
every controller, again beside the long-run benchmark. The limit of 5 s has no room for a second fault of that size.

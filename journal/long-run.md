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

### On virtual time

Split votes under loss were the suspect. `failover-benchmark` shows none that matters: without a disk
stall, 2,000 failovers took at most 4.21 s. A stall of every disk reproduced the misses, and showed two
faults. Seeds 1 to 2,000, as the slowest time and the number over 5 s:

| design | no stall | 1.4 s | 2 s |
| --- | --- | --- | --- |
| before | 4.21 s | 5.33 s, 6 | 5.71 s, 64 |
| give way only to disks that have stored what this one has not | 4.21 s | 5.07 s, 2 | 5.66 s, 62 |
| and take the next slot however close | 3.38 s | 4.68 s, 0 | 5.07 s, 2 |

The leader's write starts first, so it was the first to be overdue, and its followers looked healthy: 29
of 400 stalls cost a second leader, and now none. A slot whose activation has passed would gain 0.6 s
more, but a detector could then pin a table whose snapshot follows its event. The 7.4 s need a stall of
over 3 s, during which nothing can commit.

Before these changes, real processes had medians of 2.25 s on the default network, and 2.5 to 2.8 s with
80 ms and 20% loss.

## Recorded measurements

### Long run

`build/bin/long-run-benchmark --data-directory DIR` commits five days of rated tables, and an episode
every minute, to real storage. After each day three controllers start from the files, one with an empty
disk. The times are CPU time, except the read; elections and the network come on top.

| day | events kept | data directory | snapshot | read | catch-up | longest step of the main thread |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,488 | 52 MB | 21 MB | 106 ms | 152 ms | 20 ms |
| 2 | 2,976 | 57 MB | 24 MB | 276 ms | 236 ms | 28 ms |
| 3 | 4,154 | 64 MB | 27 MB | 241 ms | 428 ms | 170 ms |
| 4 | 4,157 | 64 MB | 27 MB | 106 ms | 225 ms | 28 ms |
| 5 | 4,157 | 64 MB | 27 MB | 106 ms | 201 ms | 23 ms |

A snapshot is still copied once on the main thread when it is sent or received. Days 3 to 5 have the same
size, so the 170 ms are not inherent, but a step that long would make a report late.

### Loss of the leader

`build/bin/failover-benchmark --first-seed 100001 --seeds 5000 --disk-stall-ms N` kills the leader in
the deterministic simulator, on its networks of up to 80 ms and 20% loss. It measures
the virtual time until every field node holds an active version with a later snapshot. The stall stops
every controller's disk, at a random time in the first 3 s.

| disk stall | median | p99 | slowest | over 5 s |
| --- | --- | --- | --- | --- |
| none | 2.07 s | 3.09 s | 3.46 s | 0 |
| 1.4 s | 2.43 s | 4.04 s | 4.44 s | 0 |
| 2 s | 2.68 s | 4.71 s | 5.14 s | 7 |

No version can commit while every disk is stalled, so a stall adds up to its own length.
`benchmarks/controller/measure_failover.py DIR` times kills, pauses and power losses on real processes.

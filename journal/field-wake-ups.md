# A field node's steady processor time, against its wake-ups

## Problem

At the target size, release 0.3 took 9 ms of a substation's time and 19 ms of a detector's in each period of 2 s. The goal was a quarter: 2.25 and 4.75 ms. **It is missed.**
This entry covers everything but the tables, for which see [table-deltas.md](table-deltas.md). [field-cpu.md](field-cpu.md) has the earlier round.

## Counts, and the limit

The figures are from 240 substations and 82 detectors on four cores of a busy virtual machine, with 50 telemetry messages a second for each substation, skewed as at the target size, and small tables.
The host has no performance counters, so cache misses were not counted.

| in a period | substation | detector |
| --- | --- | --- |
| Reads of the station LAN | 54 | 14 |
| Of replies to time requests | 2.5 | 19 |
| Of a table's fragments | 5 | 13 to 15 |
| Of leases | | 9 |
| Of path probes, the partner's readings and the controllers' time requests | 4 | 8 |
| Timers set | 3 | 7 |
| Sends | about 1.3 for each read of the station LAN, and 6 more | 13 |
| Wake-ups of all threads, over all nodes: release 0.3; now | 72; 77 | 73; 88 to 96 |
| Processor time in ms, three alternated runs: release 0.3 | 3.60, 2.98, 2.96 | 4.09, 3.31, 3.32 |
| Now | 3.48, 3.30, 3.07 | 3.87, 3.79, 3.32 |
| In the kernel | 40% | 30% |

The first row is the mean of all substations. The next six are from traces of seven or eight nodes of each role. The host's load moved the unchanged feeder processes by as much as the nodes,
so **with small tables there is no measurable gain over the release.** What the target size gains is in its tables. A substation's further wake-ups are those of its new decoding thread; a detector's were not explained.

For the limit, 240 bare processes each waited, read 600 bytes and sent 400, 38 times a second, on the same four cores. That took 22 us for each wake-up, against a substation's 39 and a detector's 36 just afterwards.
**So a substation's 77 wake-ups take 1.7 ms with no work at all, three quarters of the goal, and it is within twice that limit.** A detector's 88 take at most 1.9 ms, and its cryptography 17% of its time.

## What was tried

Each variant ran on a share of the nodes of one cluster, beside the unchanged program, so both had the same host. Each figure is one run of 10 s with even rates, and 2% is probably noise.

| change | a substation's time | kept |
| --- | --- | --- |
| Byte strings encoded with `memmove`. A range of `char` had been converted byte by byte: 33 us for 100 KB, against 1.1. | That function had 3.8% at the target size. | yes |
| The subscriptions' and selections' deadlines, and the points' times, in compact arrays | Those functions had about 3% at the target size. The change's own figure was lost. | yes |
| The heap in huge pages | -1%, for 8 MB more | no |
| The 360 functions of the profile linked side by side | -3% | no |
| That, with the C++ library linked statically | -4% | no |
| Link-time optimization | -4% | no |
| Every small object of the start in one block of 33 KB | +1% | no |
| That block prefetched at each wake-up | +2% | no |
| No allocation for a telemetry message, and no pass over the idle commands | -2% | no |

**Wrong guess: scattered data is the cost.** The profile's largest functions are those that first touch a structure, and a node uses about 70 pages of code and 40 of heap. But packing or prefetching the data gained nothing,
and ordering the code little. No function of ours has over 2%.

## What stands in the way

Only fewer wake-ups would reach the goal, and each way to that weakens something. None was built.

| option | cost |
| --- | --- |
| Read the station LAN every 20 ms | A breaker's position and the frequency are that much older, in the reports' 150 ms and in the under-frequency stages. |
| Collect telemetry for 100 ms | Older snapshots. It saves the sends, and no wake-up. |
| Fewer time requests from detectors | Their bound on the clock's lead widens, and with it the holds. |
| Time replies on one plane | The loss of that plane would leave nodes without the time. |

A substation needs 0.25% of a core for all this, so it matters only where hundreds share a host.

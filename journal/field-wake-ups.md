# A field node's steady processor time, against its wake-ups

## Problem

At the target size, release 0.3 took 9 ms of a substation's time and 19 ms of a detector's in each period of 2 s. The goal was a quarter: 2.25 and 4.75 ms. **It is missed.**
This entry covers everything but the tables, for which see [large-tables.md](large-tables.md). [field-cpu.md](field-cpu.md) has the earlier round.

## Counts, and the limit

The figures are from 240 substations and 82 detectors on four cores of a busy virtual machine, with 50 telemetry messages a second for each substation, as at the target size, and small tables.
The host has no performance counters, so cache misses were not counted.

| wake-ups in a period | substation | detector |
| --- | --- | --- |
| Datagrams of the station LAN | 48 with even rates, and about 70 with the target's skew | 24 |
| Replies to time requests | 2.5 | 20 |
| Leases | | about 14 |
| Fragments of a table | a few | about 18 |
| Path probes, the partner's readings, and timers | about 8 | about 20 |
| All, measured | 52; 80 with the skew | 100 |
| System calls for each wake-up | 3: wait, receive, send | 2.3 |
| Processor time | 3.6 ms; 4.9 with the skew | 5.9 ms |
| In the kernel | 40% | 30% |

The first rows are from the parameters and from traces of one node of each role.

The test bed's feeder process shows what a wake-up costs with little code: it waits, reads shared memory and sends one datagram. In the same runs it took 42 to 49% of a substation's time for each wake-up, or 28 us
in the run with the skew. **At that cost, 80 wake-ups take 2.3 ms, which is the goal before any message has been read and any table received.** A detector's 100 take 2.8 ms, and its signatures 1 ms more.

## What was tried

Each variant ran on a share of the nodes of one cluster, beside the unchanged program, so both had the same host. Two equal halves differ by about 2%. Each figure is one run of 10 s.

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

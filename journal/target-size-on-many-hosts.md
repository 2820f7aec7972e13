# The target size on many hosts

## Questions

One host of 32 cores is saturated by the 6,400 processes of the target size, so it cannot separate the scheme from its test bed. These need more machines:

1. With 8 cores for each controller, where does the time of a table and of a trip go, before and after the work on speed?
2. Do the repeated commands, missing records, mixed versions and stalled commits of release 0.3 remain, with the leader's power cut?
3. Does the stretch size, without multicast, keep every answer through a controller's power cut and a zone that is cut off?

The smallest cluster for the first two has 16 machines: five controllers, ten field hosts and one that forwards positions. The third needs 33.

## Method

Each run has 12,000 feeders, 600 contingencies, every unit and 120,000 messages a second, and eight losses in 135 s, each restored after 4 s or more. Grid A is case2869pegase as published, on 16 machines,
and grid B is ACTIVSg2000, stressed, on 13. `ras-sim host` ran on each under `benchmarks.time_breakdown`, with chrony. The machines are virtual, their traffic goes through tunnels that use their cores,
and their processors can differ by a factor of two. The limits are those of [the breakdown on one host](time-breakdown.md).

## Before

No fault was injected. 28c30d55 is release 0.3, and 0c1dae08 has the bounded searches but no other work on speed. The hypervisor withheld up to 45% of some hosts, so these tables are slower than
an earlier measurement of release 0.3, which had 1,050 ms. The times are in ms, at the half, at 90% and the last.

| run | the leader's steady table | within 10 s of a step | between pushes | a trip above its path | CPU ms in a period: substation, detector | their kbit/s | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A, 28c30d55 | 1,865, 2,421, 2,876 | 1,989, 2,899, 3,247 | 2,121, 2,898, 4,043 | 73, 217, 375 | 12.2, 26.8 | 537, 1,047 | 253 late trips, 803 late reports |
| A, 0c1dae08 | 588, 918, 1,180 | 807, 991, 1,332 | 1,958, 2,339, 2,531 | 59, 149, 266 | 7.7, 13.3 | 713, 1,373 | 184 late trips, 1,005 late reports |
| B, 28c30d55 | 1,598, 1,938, 2,364 | Tables stopped | 2,178, 2,407, 13,892 | 71, 135, 319 | 11.9, 31.2 | 94, 384 | 38 tables in all; P6, P7 and P8 too |
| B, 0c1dae08 | 572, 899, 2,244 | 940, 1,671, 2,764 | 1,997, 2,484, 3,798 | 4, 66, 312 | 9.8, 18.0 | 335, 1,695 | 127 late trips, 70 late reports |

At the stretch size, on 33 machines with a power cut and a partition, 0c1dae08 collapsed. Half of the nodes needed over 36 s for their first table, repairs flooded the protection class,
459 trips used the local default, and one event used two versions. The leader's table took 1,386 ms.

## Halfway

Commit cfe6e0c0 has the deltas, the kept network analysis and the new bound on the excess. These hosts were quiet: none lost over half a core. Both runs kept every promise.

| run | the leader's steady table | within 10 s of a step | between pushes | a trip above its path | CPU ms in a period: substation, detector | their kbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| A | 267, 386, 830 | 401, 637, 790 | 2,000, 2,195, 2,418 | 3.4, 77, 81 | 7.5, 12.2 | 372, 693 |
| B | 270, 397, 650 | 332, 636, 973 | 2,000, 2,065, 2,689 | 3.7, 4.0, 4.3 | 8.6, 16.1 | 204, 849 |

## After

These ran on one set of machines, which were faster than the earlier ones and lost at most 0.02 core. So only this table compares the builds. On grid A they alternated; the first new run is 5e5c5396, and the others 27656fc5.

| run | the leader's steady table | within 10 s of a step | between pushes | a trip above its path | CPU ms in a period: substation, detector | their kbit/s | late trips |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The limit | 15 | | 2,000 | 0 | 1.7 for a substation | | |
| A, 28c30d55 | 483, 973, 1,062 | 585, 777, 1,348 | 1,989, 2,189, 2,590 | 3.2, 79, 82 | 8.6, 16.2 | 705, 1,292 | 0 of 1,082 |
| | 658, 1,041, 1,199 | 883, 1,138, 1,905 | 1,959, 2,197, 3,091 | 3.1, 78, 81 | 7.6, 13.6 | 672, 1,178 | 0 of 944 |
| | 652, 1,027, 1,132 | 874, 1,243, 2,156 | 2,002, 2,184, 2,928 | 3.0, 75, 83 | 7.3, 13.3 | 653, 1,196 | 0 of 1,063 |
| A, after | 128, 205, 286 | 181, 279, 451 | 1,999, 2,170, 2,218 | 3.1, 77, 82 | 4.9, 8.6 | 296, 572 | 0 of 851 |
| | 145, 193, 221 | 181, 281, 378 | 2,001, 2,152, 2,214 | 3.5, 78, 82 | 5.2, 8.8 | 280, 577 | 0 of 996 |
| | 147, 214, 273 | 184, 346, 479 | 1,996, 2,115, 2,236 | 3.3, 79, 82 | 5.2, 8.8 | 293, 590 | 0 of 967 |
| B, 28c30d55, no fault | 433, 3,200, 8,669 | 3,542, 7,362, 8,231 | 2,131, 7,070, 16,468 | 4.3, 140, 153 | 4.9, 8.8 | 191, 831 | 711 of 2,685 |
| B, after, **with the leader's power cut** | 133, 178, 278 | 218, 333, 732 | 1,999, 2,065, 2,444 | 3.5, 3.8, 4.1 | 5.9, 12.8 | 174, 775 | 0 of 2,122 |

The four new runs kept every promise, so no command was repeated, no record lost and no version mixed. The cut came 0.4 s before a loss. On B, release 0.3 changed its leader twice with no fault,
and pushed 32 tables for 72, which is why its field nodes did less. Its runs on A fail only on their test bed's incomplete records.
A controller stores a table about 57 ms after the first at the half, and 90 ms at 90%, as before. Reports take 70 and 117 ms, which is two paths.

| role on A, over 20 s with no loss; the second new run and the third old one | cores: before | after | in the kernel, after | threads waiting for a core: before | after |
| --- | --- | --- | --- | --- | --- |
| Leader | 3.9 | 3.3 | 5% | 0.2 | 0.6 |
| Each follower | 0.4 to 0.5 | 0.3 to 0.4 | 21 to 31% | 0 | 0 |
| 896 detectors | 6.0 | 3.9 | 15% | 82 | 51 |
| 2,518 substations | 9.2 | 6.5 | 23% | 92 | 104 |
| Emulators | 5.5 | 4.2 | 52% | 15 | 4 |

### What stands in the way

| goal | result | cause |
| --- | --- | --- |
| A steady table in 200 ms, aiming at 30 | Met, at nine times the limit | [The profile is flat](steady-table.md). The leader's three cores mostly run the AC checks between tables. |
| 800 ms after a step, and 2.5 s between pushes | Met in these runs | [The largest losses](tables-after-a-loss.md), on shared cores, miss both. |
| A quarter of the field's CPU time | Missed: about two thirds | A bare process needs 1.7 ms for [a substation's wake-ups](field-wake-ups.md), and each node still decodes its whole table. |
| A quarter of a substation's bytes | Missed: 43% on A | [The storm terms](table-deltas.md) change in every period. |
| No waiting trip | Missed on A, as before | Two or three of each run's events waited up to 65 ms for [the storm budget](trip-waits.md). The other trips' 3 ms include the machines' tunnels. |

## The stretch size

It ran on 2a114e49, with quiet hosts too. Its cold start converged: half of the nodes were armed in 2.0 s, and 90% in 4.8 s. But the push of 1.7 million copies on each plane then saturated the 27 field hosts,
at 85% of their CPU, and their emulators delivered notices up to 1.2 s late. Most substations were degraded by the first loss. Of 1,247 due trips, 554 were late or missing, three checks of P1 failed, and one shed was 72 MW for 324.
No trip was repeated and no record was lost. So a fourth question needs more machines:

4. With 300 substations on a host in place of 500, on 48 machines, does the scheme itself carry the stretch size?

Commit 83ed2a86 sends each copy of so large a push on one plane, and has smaller deltas. It ran once on those machines, so the run does not separate the two changes from the larger test bed. No host lost over 0.1 core.
The leader lost its power at 39 s, and a zone of three hosts was cut off from 64 to 79 s, between the losses.

| phase, in ms | half | 90% | last | why the last were last |
| --- | --- | --- | --- | --- |
| A node is armed, since the first push | 931 | 1,920 | 4,047 | The first table is pushed whole. |
| The leader computes a steady table | 417 | 508 | 528 | |
| The same, within 10 s of a step | 477 | 618 | 1,117 | |
| Between pushes | 1,992 | 2,099 | 4,801 | The power cut. The next longest was 2,381. |
| A substation has tripped, above its path | 39 | 77 | 177 | Delivery in four events, the storm budget in one, and a lost packet in one. |
| A controller has reported a target | 99 | 116 | 118 | |

The hosts were a third busy. A substation used 6.8 ms of CPU in a period, and a detector, which relays the push, 22.5. No trip used the local default, and only P2 failed: the first loss had 40 late trips, up to 187 ms.
The audit attributes those to delivery, and nearly every field host's emulator was 120 to 165 ms late for 1% of its notices. A detector's 19,000 copies all pass through its own host's emulator, which is the likely queue.

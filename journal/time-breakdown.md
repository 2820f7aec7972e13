# Where the time goes at the target size

## Question and method

At the target size, which phase misses its limit, and is it short of processor time, held up by a few nodes, or waiting? The run needs 32 cores
that nothing else uses, so it had a virtual machine of its own (AMD EPYC, one shared disk).

The grid is case2869pegase as published: 2,518 substations, 12,000 feeders, 600 contingencies and 120,000 telemetry datagrams a second, in 6,387 processes.
A run has 50 s and seven losses. `benchmarks/time_breakdown.py` takes the phases from the run's records, and each role's time from the kernel's counters over 20 s with no loss.
Its tables count every version of the run, the start included. Each row is one run, so these are findings and not figures.

## Before kept plans and leases

| phase, in ms | limit | half | 90% | last | why the last were last |
| --- | --- | --- | --- | --- | --- |
| A controller computes a table | 15 | 1,776 | 3,270 | 7,201 | More work: all five plan and prove everything in each period. They got 6.8 cores, and waited for 9.7. |
| The controllers have stored it, since the first | 80 | 51 | 125 | 1,680 | Probably the disk that all nodes share. |
| From one push to the next | 2,000 | 6,239 | 7,036 | 8,916 | The computation. Every table was pushed after its activation, by 1.6 s at the median. |
| A node is armed, since the first push | 110 | 824 | 3,646 | 4,479 | No free core: 3,419 nodes decode at once. |
| A substation has tripped, since the loss | 12, 28, 41 | 89 | 127 | 218 | The typical one waits for the hold of a late table. The last waited for a core too. The slowest 1% took 217. |
| A controller has reported a target | Twice that | 112 | 126 | 140 | The same hold. |

The limits:

- **A table** must read about 100 MB of near-binding items and singles. That is 15 ms on one core at the 8.7 GB/s that one core reads, with the evaluation of the sets that crossed a limit.
- **Storing** takes one path, of at most 80 ms.
- **Arming** takes one path and 30 ms for about 37 KB at 10 Mbit/s.
- **A trip** takes the fastest path from a detector, which the emulator records for each substation.

| role | processes | cores | of that in the kernel | threads waiting for a core | wake-ups a second |
| --- | --- | --- | --- | --- | --- |
| Controller | 5 | 6.8 | 26% | 10 | 17,000 |
| Detector | 896 | 5.2 | 49% | 299 | 53,000 |
| Substation | 2,518 | 8.1 | 47% | 156 | 80,000 |
| Test bed: emulator | 1 | 4.6 | 57% | 13 | 80,000 |
| Test bed: feeders | 2,518 | 2.7 | 71% | 399 | 94,000 |
| Test bed: relays and grid | 449 | 0.6 | 70% | 1 | 6,000 |

Kernel time is mostly sending, receiving and switching. The rest of each process's time is spent waiting for input.

Release 0.2 had a median table of 1,011 ms and a last of 7,442, 7.4 s between pushes, and a median trip of 87 ms. A second run of this build had 1,021, 8,623, 6.1 s and 89 ms.
On a generated grid of the same size, tables took 731 ms at the median, and the median trip still took 90 ms, on paths of 17.

**Conclusions.** Trips mostly wait, so the coordination must change: leases in place of the hold. The controllers are busy, so they must do less: a kept plan. The field nodes use 13 cores with no
event. A tenth of the host's time went to clearing new pages for them.

I first concluded that half of the detectors wait for the disk at any time. That came from the kernel's delay accounting, which in another run gave 3,612 waiting threads for 951 processes. The tool now samples the threads' states.

## With kept plans, leases and unit trips

The first three runs ran out of the machine's 62 GB. Tables now arrived, so each field node held seven decoded ones: 19 MB in a substation and up to 52 MB in a detector.
With replaced tables kept compressed, a run takes 39 to 49 GB. The same scenario as above then gave:

| phase, in ms | limit | half | 90% | last | why the last were last |
| --- | --- | --- | --- | --- | --- |
| A controller computes a table | 15 | 682 | 2,167 | 3,432 | No free core: the five got 4.4 cores, and waited for 9.9. |
| The controllers have stored it, since the first | 80 | 56 | 1,614 | 4,182 | Probably the shared disk, on which 380 substation threads were waiting. |
| From one push to the next | 2,000 | 3,108 | 4,603 | 6,438 | Both of those. The median table is now pushed 410 ms before its activation. |
| A node is armed, since the first push | 110 | 886 | 2,130 | 3,157 | No free core. |
| A substation has tripped, since the loss | 12, 28, 49 | 88 | 89 | 90 | Still a hold. I did not record whether leases had expired or the candidates differed. |
| A controller has reported a target | Twice that | 103 | 110 | 132 | The same hold. |

| role | cores | of that in the kernel | threads waiting for a core | for the disk | kbit/s received on each plane |
| --- | --- | --- | --- | --- | --- |
| Controller | 4.4 | 22% | 10 | 2 | 60,307 |
| Detector | 7.0 | 21% | 387 | 28 | 593 |
| Substation | 9.3 | 32% | 265 | 382 | 254 |
| Test bed | 6.7 | 65% | 845 | 18 | |

Two further runs of 75 s registered every unit, had three losses within 200 ms, and killed the leader 0.4 s before a loss:

| grid | between pushes, median | trip above its path: half, 90%, last | violations |
| --- | --- | --- | --- |
| case2869pegase | 3,138 ms | 10, 80, 333 ms | 458 late reports. 152 commands for a loss came after its feeders had opened; they were closed by hand 2.7 s after it. 56 trips of the last loss were not in the history 4 s later. |
| ACTIVSg2000, stressed | 2,200 ms | 2.5, 4.3, 116 ms | 2 late trips. The loss after the leader's death tripped on two versions. |

No trip used the local default. In all three runs the emulator itself delivered 81 to 163 ms late, so they do not show whether the scheme or the host caused those violations. [They were diagnosed later](slow-hosts.md).

**What stands in the way.** One host is now saturated by its field nodes: 16 cores, largely for decoding a table that has barely changed, of which the storm terms are 80 to 93%. The controllers, which would have machines of their own,
get the rest. The next steps are smaller storm terms, then a run with the controllers on other machines.

## With terms read in place, spread writes and a paced push

[Those changes](large-tables.md), and cheaper tables, gave this for `scenarios/target.toml`. It has every unit, and the hypervisor withheld 2 cores. The roles' 20 s now include one loss.

| phase, in ms | half | 90% | last | why the last were last |
| --- | --- | --- | --- | --- |
| A controller computes a table | 1,105 | 2,703 | 4,613 | No free core: they got 3.1 cores, and waited for 10.6. |
| The controllers have stored it, since the first | 77 | 122 | 19,866 | The killed leader, after its restart. |
| From one push to the next | 2,465 | 4,631 | 6,233 | The computation. Every push began at least 440 ms before the activation. |
| A node is armed, since the first push | 456 | 687 | 1,526 | The pacing. |
| A substation has tripped, above its fastest path | 2.7 | 73 | 83 | A hold. Probably two versions were candidates, and 89% of this grid's entries change in a period. |

| role | cores | of that in the kernel | threads waiting for a core | for the disk | kbit/s received on each plane |
| --- | --- | --- | --- | --- | --- |
| Controller | 3.1 | 23% | 11 | 3 | 59,786 |
| Detector | 6.4 | 39% | 229 | 1.5 | 906 |
| Substation | 6.8 | 35% | 42 | 2 | 370 |
| Test bed | 6.4 | 65% | 592 | 0 | |

The field nodes fell only from 16.3 to 13.2 cores, but the earlier run had no units and pushed less often, and its nodes received a third less.
**The bottleneck is now the push of a 280 KB table to 3,400 processes,** at real-time priority, and then the controllers' share of what it leaves. About half of the field nodes' time is telemetry, heartbeats and relay messages.

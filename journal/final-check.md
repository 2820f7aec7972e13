# The final check

A tester (a model) who wrote none of the product listed the promises from the manual, and wrote a driver and a checker: `tests/promises/campaign`. It took no rule from the audit or the
product's code. It read the test bed's code only to diagnose two of its faults. [Testing](../docs/testing.md#the-clients-record) has the commands.

## The promises, and their checks

| promise | what the record must show |
| --- | --- |
| P1, and leases | A majority stored each version before its first trip, and every client saw one digest for it. Losses within 200 ms have one version, also with a dead leader or a silent site. Each table trip is in that version's entry, and the history's entry is the what-if's. |
| P2 | Each reachable feeder and unit is commanded within 100 ms of the first relay's message. So is each trip of the local default. |
| P3 | Each controller's stream reports each target within 150 ms, and finally within 1 s. `tripped`, `breaker_failed` and `blocked` are true. |
| P4 | One opening for an event, and one event for a loss, also when packets are replayed to substations on old and empty disks. |
| P5 | The measured load, and separately the generation, are within 5% or one feeder of the entry. Make-up and relief count. The cap on generation holds. |
| P6, and splits | No trip uses a table over 10 s old. Only a flagged substation uses the default, and only without tables or in a partition. Without a quorum, all are flagged. |
| P7 | Every acknowledged or listed item is in the final history, which is equal on all controllers. It has each real opening once, and no other. |
| P8 | Each opening and close has a cause, each loss is detected, and no protected or inhibited breaker opens. A unit is registered, trips on a live table, and is never closed. The grid ends secure, or the table had said otherwise. |
| P9 | The frequency stays under nominal + 3%. |
| P10 | `/zones`, `/units` and IEC 104 show the true positions within 5 s. A stopped node is silent, an unheard site is not protected, and a command's result is true. |
| API | The settings are linearizable, and a repeated write applies once. A minority refuses a read or marks it stale. A stream has no gap without a `reset`. The exit status of `rasctl` is true. |
| Monitor-only | After the confirmation no breaker gets a command, through power losses, a failover and the local default. Each target is stored as blocked. |
| Incident reports | They are equal on all controllers, and have each loss and opening once, with the true MW, close and nadir. |

## Method

The driver plays 22 kinds of round on real processes. Each has one to three losses within 200 ms, or a manual shed, and one kind of fault. The faults kill, pause or cut off the leader, a majority, one side of the
detectors, a site, targets, plants, zones or a plane. Nodes restart on intact, old and empty disks, and after torn writes. Other rounds split the WAN, jam breakers or replay packets.

Meanwhile each controller has a reader, a stream client and an IEC 104 master. Two writers change the inhibits at the same instant, and `rasctl` runs tests and changes gains.
The network has 5 to 80 ms of delay and 1% loss.

The checker finds each of 37 faults that are planted in a stored record. It does not check these:

- The entry rule. It takes entries from the controllers, and judges them by the physical outcome.
- The local default's amounts, storms of over three losses, run-downs, wrong clocks, islands, unicast, access control and the console.
- The incident reports' predictions, energy and COMTRADE files.

## Results

All grids are stressed, with every unit registered. Each large run had one virtual machine of 32 cores, and the small one had four cores of a busy host.

| | case1354pegase | the same, final code | case_ACTIVSg200 |
| --- | --- | --- | --- |
| Commit; seed | 40147a8c; 7102 | **89cd44f3**; 7103 | c8ec657c; 21 |
| Substations; feeders; contingencies | 1,212; 6,000; 300 | the same | 134; 400; 60 |
| Time that the hypervisor withheld | 1% | 2% for three minutes, then 37% | not measured |
| Rounds; losses; requests | 22; 37; 7,177 | 8 of 15; 16; 4,889 | 12; 29; 4,027 |
| Late trips; the slowest | 0 of 3,502; 89.4 ms | 0 of 2,367; 94.8 ms | 0 of 437; 87.9 ms |
| Load, of the entry | 99.7 to 104.6% | 99.6 to 104.6% | 99.8 to 104.7% |
| Generation under 95% of the entry | twice, at silent plants | twice: a silent plant, a jammed unit | once, at a silent plant |
| Late first reports | 3 of 16,376 | 0 of 11,661 | 1,062 of 2,124 |
| Open breakers first stored as failed | 90 | 24 | 181 |
| Insecure bursts | 1 of 20, unverified | 2 of 7, alarmed | 2 of 11: alarmed, and on the default |
| Frequency, Hz | 49.37 to 50.36 | 49.58 to 50.17 | 49.19 to 50.80 |
| Other failures | One IEC 104 point lagged by 6 s. | Tables stopped for up to 91 s, and one recovery timed out. Two units' MW are 6% too high in an incident report. | Two units' MW are 25% too low in an incident report. |

**No run passed without a failure.** None repeated a trip, lost an acknowledged item, opened a breaker with no cause, or gave an old read as current. The late results that were examined coincide with measured stalls.

The final run's tables stopped when the hypervisor began to withhold a third of the processor time, so it ran out of time. It played a split, monitor-only, no quorum, cut-off plants, jammed breakers, paused targets, and dead
and paused detectors. **Controllers on old and empty disks were not checked on 89cd44f3,** only on the two other commits. c8ec657c differs from it in the pauses of the AC check.
The small run's incident reports were read without their feeders.

**case2869pegase with 12,000 feeders and 600 contingencies has no verdict.** One attempt ended on the test bed's lost signal. In the other the hypervisor withheld 21 to 36%:
the cluster took almost two minutes to arm, and kept changing its leader.

## What it found

| finding | state |
| --- | --- |
| **P5.** If a plant could not send, relief took the shed to 142% and 165% of the entry, in two runs on case_ACTIVSg200. The simulator reproduced it: 22.2 MW of relief on an entry of 63.6 MW, against 3.0 MW with no partition. | Fixed. That scenario now sheds 3.0 MW. |
| A triple whose plant fell silent 2 s earlier opened its feeders without its units. The frequency reached 51.40 Hz, feeders were reclosed, and relief shed again. It showed in 2 of about 200 simulated bursts. | Relief sheds less now. Both scenarios still need the reclose, which is a [known issue](../docs/known-issues.md). |
| The test bed's thread pool blocked no signal, so `ras-sim` lost `SIGCHLD` and never restarted a killed node. That ended two large runs with no verdict. | Fixed. |
| If a breaker's position arrives late, the history keeps a `breaker_failed` beside the later `tripped`. Every run on a starved host has such records. | Counted as late. |
| A unit that tripped just after another loss is in the incident report with 1.34 MW, for a true 1.78 MW. Four units showed such an error, in two bursts. | Open, with no test. Probably its last sample. |
| In the test bed, a unit whose own loss is already scheduled ignores a trip command. The scheme then takes that loss for its trip. | The driver avoids the case. |
| Seven links of the packaged manual were dead. | Fixed. |

## The tester's errors

Each of these changed the checker after a run had failed:

- It took every version 0 for one table, a restarted controller's old reports for new ones, and a functional test's command for a real one.
- It lacked two documented limits: a governor's response adds to a unit's MW, and a jammed unit that leaves no overload is not replaced.
- It counted the late `breaker_failed` above as a second opening, and an IEC 104 point that lagged by 6 s as wrong. Both now fail as late.
- It read an incident without `operations=all`, and missed its feeders.
- The first stream clients ran at normal priority, and recorded reports up to 1.1 s after the test bed's own client.

## Packages, commands and upgrades

The six packages of 59a6c972 were unpacked outside the checkout. Steps 1 to 3, 6 and 7 of [commissioning](../docs/commissioning.md) passed with their programs, and so did the monitor-only switch and `rasctl incident`.
The daemons ran under `ras-sim up`. The maintainer scripts and the systemd units were not run.

`make demo` passed on 89cd44f3 at rated size, with 22 events and 4,023 trips. The slowest took 68.9 ms. A developer (a model) ran it.
The stages of `make test` ran side by side on that commit, except the large cases. The 2,562 unit tests passed, and so did `tests/upgrade`: the rolling upgrade from release 0.2, and the data of releases 0.1 and 0.2.
Four scenarios on real processes were late, because [two cores were too few](bugs/testing/starved-test-host.md), and a console test clicked the wrong row of a growing table. Later commits change only tests and documents.

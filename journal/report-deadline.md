# The 150 ms of a report

## Problem

Reports left at 130 to 135 ms. On a loaded host single controllers were seen at 158, 172, 199 and
487 ms, with no known cause. And for an event that is held until 85 ms, 10 to 14% of the healthy
targets were still `unconfirmed` at 150 ms, where the goal is under 2%.

## Where the main thread waits

An ordinary rated run on a busy host showed nothing: no step over 7 ms, and none that slept. So two
controllers were confined to two cores with 16 busy loops, each with eight clients reading a
1,000-target event and eight streams, and with slow and full disks. Temporary probes recorded the
wall time, CPU time and voluntary context switches of each step, and `perf record -e cs -g` the stack
of each switch.

| cause | longest | change |
| --- | --- | --- |
| glibc's allocator lock. A reader that dropped the last reference to a view freed its thousands of nodes into the main thread's arena, and was preempted with the lock. | 19 ms | The main thread keeps old views until it is their only owner, and shares no arena. |
| `pthread_cond_broadcast`, which in glibc 2.36 waits until earlier waiters have run. | 2 waits in 33 s | A futex. Shared mutexes inherit priority, which no measurement required. |
| The power flow of an episode's entry. | 3.5 ms | Another thread. |
| Encoding and decoding a snapshot. | 12 and 17 ms for 4.9 MB; a full history is 27 MB | Other threads. Postponing it could not help an event that had not been heard yet. |
| Copying a snapshot three times to send it. | 36 to 77 ms, with preemption | One copy: 20 to 28 ms of CPU time, and once 170 ms. Sending it in parts would remove it. |
| Looking up an uncommitted event, once for each confirmed trip, searched the whole history. | Found by reading; no short run has a long history. | The highest stored count of each contingency answers it. |

The two confined main threads waited 5 times in 33 s before, 4 times with the futex alone, and
never in the one run with both changes.
The log and the disk, the first suspects, never appeared.

An allocator without cross-thread locks would close the class, and was not added for the sake of one
known case. The 487 ms remain unexplained by any of this: four controllers stalled at once then, which
points to the host.

The same experiment found a worse fault. When the confined controller was the leader, its table took
over 16 s, its real-time main thread kept the leadership, and the field degraded. A leader now steps
down if a table takes far longer than its last. A fixed limit would depose every leader of a grid
that is simply large.

## When to report the unresolved

| first report | slack | targets of an ordinary event that are ever `unconfirmed` |
| --- | --- | --- |
| 130 ms | 15 ms | 0 to 0.3% |
| **115 ms** | 33 ms | 0 to 1.4% |
| as soon as the event is heard | 65 ms or more | nearly all; not built |

The last would meet the deadline with a status that says nothing, and double every operator's stream.

## Held events

A trip at 85 ms leaves 65 ms, and the faster of two planes takes longer than that for
(15/75)^2 = 4% of the pairs of substation and controller. So no tuning of the direct path reaches 2%.
But five controllers have ten paths, and can tell each other. A Monte Carlo model of the default
network gives the mean share that is late, for a given processing time at the substation:

| processing | direct | one relay | two relays |
| --- | --- | --- | --- |
| 0 ms | 4.0% | 0.14% | 0.09% |
| 4 ms | 6.4% | 0.36% | 0.25% |
| 8 ms | 9.4% | 0.83% | 0.61% |
| 12 ms | 13.0% | 1.7% | 1.3% |

A second relay gains less than 4 ms of processing does, so there is one. Measured on held events of
1,000 targets at rated size, seed 1:

| design | unconfirmed at 150 ms | worst controller |
| --- | --- | --- |
| direct, 5 ms ticks | 10.0 and 12.2% | 16% |
| relay, 2 ms ticks | 0.3 to 3.2% | 8.8% |
| and a held trip's confirmation waits 1 ms, not 6 ms | 0.4 to 0.7% | 2.3% |

The urgent telemetry of the opening, which has no such wait, had been assumed to arrive first. On one
host it does not, because telemetry is the emulator's lowest class.

These hold only while the host keeps up. Held triples with starved controllers left 1 to 5%, and a run
in which the emulator lost a quarter of the telemetry left 11% of an ordinary event.

A relay says only what its sender reports itself, so it adds no way to call a closed feeder `tripped`.
The worst controller is the one whose links to its peers are all slow. In the model, with 4 ms of
processing, 2.5% of controllers are above 2%.

## Large events

The 2 ms tick made things worse at first: each tick looked up every pending target in several maps.
`report-benchmark --scale 10` has 20,699 targets. Three alternating runs, in CPU time:

| | before | after |
| --- | --- | --- |
| mean load of the first 150 ms | 1.8 to 2.7 cores | 1.0 to 1.4 cores |
| longest step from 150 ms to 2 s | 16 to 25 ms | 7 to 8 ms |

The changes were measured only together: a pending target holds its own status, a repeated
confirmation is dropped at once, an event past its deadline is visited every 25 ms, and trips are
merged into the history where they had been inserted one by one. The benchmark forces a tick every
2 ms; a real main thread that is behind ticks less often.

A cascade of ten events on the growth grid, with 11,000 targets on one host, still has late reports:
196 ms at worst after these changes, against 245 and 299 ms before the last two. The emulator was
0.1 to 2.6 s late in those runs, so they do not show what the controller alone would do.

## A second relay

The mean had decided against a second relay, but the goal is missed at single controllers. The same model
for 4,000 networks of 200 substations, with 2 ms at the substation, as the share of controllers above 2%:

| time at each relay | one relay | any number |
| --- | --- | --- |
| 2 ms | 3.3% | 2.2% |
| 1 ms | 2.7% | 1.7% |
| none | 2.3% | 1.4% |

Each controller still sends each feeder once, so passing relays on is one condition. It is limited to held
events. At rated size, seed 1, four controllers then had 0.0%, and the fifth 1.3 to 3.2%: no better than
before for that one. On seed 2 the worst was 1.2%. Relaying without waiting for the tick was not built: it
would multiply the visits of the pending targets, and leave most of the tail.

## The table monitor's snapshot

It was suspected of loading the leader at ten times the rated size. A profile of `report-benchmark --scale
10` gives it a fifth of the main thread's time, about 3% of a core; storing the samples takes three times
that. It does not run for 600 ms after an event, so it delays no report. Moving it to another thread means
copying the points, which is the same pass over memory as screening them. Left as it is.

## Recorded measurements

### Telemetry

`build/bin/ingest-benchmark --rate-per-s N` sends single datagrams over loopback, and measures from
the socket to the telemetry store. Three runs each:

| datagrams/s | cores | lost |
| --- | --- | --- |
| 60,000 | 0.19 to 0.20 | none |
| 600,000 | 1.1 to 1.2 | none |
| 600,000, while the host starved even the senders | 1.0 to 1.2 | 5 to 15% |

### Main thread

`build/bin/report-benchmark --scale N` takes a leader through three simultaneous events on virtual time,
and measures its main thread's CPU time without the sockets. Scale 10 is the range of three runs.

| scale | targets | cores in the first 150 ms | longest step then | longest step later |
| --- | --- | --- | --- | --- |
| 1, rated | 2,059 | 0.07 | 2.1 ms | 1.2 ms |
| 10 | 20,699 | 1.0 to 1.4 | 10 to 16 ms | 12 to 16 ms |

`build/bin/history-benchmark`, with 100,000 stored trips:

| step | median | thread |
| --- | --- | --- |
| Copy the history for a view | 0.01 ms | main, at most every 50 ms |
| Apply 2,000 trips | 0.3 ms | main |
| Decode a table of 46 kB | 2.0 ms | main, once for each episode |
| Encode and decode a snapshot of 4.9 MB | 12 and 17 ms | their own |

### Reports and make-up

`build/bin/ras-sim run` at rated size. A client had a status for every target after 116 to 118 ms. With
two controllers confined to two cores beside 16 busy loops, API readers and slow disks, it was 119 ms.

| events of 1,000 targets | `unconfirmed` at 150 ms | at the worst controller |
| --- | --- | --- |
| Ordinary | 0 | 0 |
| Held until 85 ms; eight, on two seeds | 0.1 to 0.6% | 3.2%; over 2% in 2 of 40 cases, both at one controller |

Both rows need a host that keeps up with the telemetry. A held trip has 65 ms to reach a controller,
directly or through its peers. With no processing time at all between them, a
model still puts 1.4% of controllers above 2%.

| scenario, one run each | result |
| --- | --- |
| `makeup/jammed_breakers` | 2,653 MW for an entry of 2,652 MW. 81 of 91 make-up feeders open by 600 ms. |
| `faults/zone_partitioned` | 2,654 MW for an entry of 2,654 MW. All 136 make-up feeders open by 800 ms. |
| `makeup/lost_confirmations` | No make-up. |
| 10% of the targets partitioned, `telemetry_skew = 1.1` | 2,654 MW for an entry of 2,648 MW. All 106 make-up feeders open by 1.7 s. |
| The same with 5% jammed, the leader killed, every path at 80 ms and 5% loss | 2,669 MW for an entry of 2,674 MW. 150 of 163 open by 1.7 s, and the rest by 2.7 s. |

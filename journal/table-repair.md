# Late tables fed on themselves

## Problem

At twice the rated size (2,400 substations, 600 contingencies, 120,000 telemetry datagrams a second), with no fault and on one
32-core host, commit 2764152 pushed its tables on time. f0856a4 pushed nearly all of them late, lost its leader, and tripped on the local default.

The calculation had hardly changed: 1.9 s of CPU time against 1.75. The causes were elsewhere. They were found by sampling one datagram
in 64 by type, and by `perf` on the whole host.

## Causes

**The load had grown,** until a table was ready only at about T - 0.6 s, when the nodes start to ask for it.

| cause | size | remedy |
| --- | --- | --- |
| Lines are watched at both ends, so the same scenario has 884 detectors and not 398. Each gets every fragment. | 67,000 sampled deliveries of fragments a second to detectors, against 32,000 | None: it is another workload. The rated grid went from 198 to 438. |
| Path probes are new. Each of 3,284 nodes gets 29 a second, and each woke an emulator thread and a daemon. | About 5 cores | The emulator delivers them in batches. **This changes the test bed, not the product.** |
| The storm budget made the common section about 20 fragments, and every node decoded it through a MessagePack object tree. | 1.5 cores on a slow host | The columns are parsed directly. |
| Both planes' copies of a fragment were parsed and proved. | Not measured alone | A keyed hash drops the copy. |
| Each detector asked for the time with every heartbeat, and got ten replies. | 13,000 replies a second, against 700 | At most two requests a second: 8,600. |
| Each heartbeat made a controller count the active substations. | 0.08 cores | Once in each tick. |
| After an event, every substation wrote its journal 100 ms before the next snapshot. | Not measured alone | 400 ms earlier. |

**The repair then multiplied it.** Controllers and detectors sent 212,000 fragments a second, for 68,000 requests.

1. A discovery that met a push got the table's first fragment, and 20 ms later the node requested all that the push was about to deliver.
2. A request arrived on both planes, and each copy was answered on both: four fragments for one.
3. Requests were repeated every 170 ms while their answers were still queued. Nothing limited a source.
4. Each detector's discovery was five datagrams.
5. A fragment names no sender on the wire, so "the controller that answered first" was always controller 0. The rule of
   [table-fetch.md](table-fetch.md) had worked only in the simulator, which passes structures.
6. A push sent a fixed number of fragments in each tick, so a busy leader stretched it beyond the nodes' timeout.

## Decision

- A source has a token bucket, half of which is kept for detectors, and answers one copy of a request.
- No source offers a table while its push can be in flight. This protects against the requests of older nodes too.
- A node requests nothing while fragments arrive, and backs off to 600 ms with jitter. An event that names the table ends the backoff.
- A detector's discovery is one multicast, and a controller's answer has an empty `Acknowledgement`, which names it.
- A push is paced by the elapsed time. A table is computed on up to 16 threads, not 8.

| not built | why |
| --- | --- |
| A traffic class for repairs | It needs new ports at every site. A budget of a tenth of a controller's link leaves the room that a class would. |
| Pushing again when many nodes ask | Five controllers could each repeat the costliest thing that the system does, just when it is overloaded. |
| Fewer probes | Each detector already sends one a minute, and routers expire a source after 210 s. A longer period would slow the alarm, and two lost probes would end an event's route. |
| Slower requests alone | Tried by others: the emulator dropped ten times less, but the tables stayed late. |

## Results

Three runs each, alternated with 2764152. The three late tables of a run are its first, while its 6,000 processes start.

| | 2764152 | f0856a4, on another day | now |
| --- | --- | --- | --- |
| Tables pushed after their activation | 0 of 23, 1 of 24, 0 of 23 | 15 of 16, 15 of 22, 20 of 21 | 3, 0 and 3 of 24 |
| Of those, after the start | none | nearly all | none |
| Runs with trips on the local default | none | 1 | none |
| Elections won | 1, 1, 1 | 1, 3, 2 | 1, 1, 1 |
| Control datagrams sent, millions | 0.69, 0.69, 0.66 | 6.4 to 11 | 2.3, 2.2, 2.1 |
| Host CPU seconds | 896, 911, 893 | 2,034, 1,928, 2,371 | 1,405, 1,409, 1,361 |
| Worst overhead, ms | 1.8, 1.0, 1.1 | 69, 8, 64 | 68, 68, 69 |

**That is not yet as good as 2764152.** The collapse is gone, but a push to 884 detectors keeps the field's cores busy for about 300 ms,
and a dozen detectors need a repair. The table is then not settled 140 ms after its activation, where the scenario has two events, and
they are held for 85 ms. The other two events have 1 to 3 ms. Smaller pushes, or leases in place of the settlement, would end that.

Most changes were measured together. These were measured alone:

| change | without | with |
| --- | --- | --- |
| Batched probes, in the final build | 17 of 25 tables late, 1,718 CPU seconds, 2.8 million control datagrams; one election, no default (one run) | As above |
| 16 threads, in alternated runs | A quiet table takes 0.60 to 0.69 s; 4, 3 and 0 late | 0.52 to 0.62 s; 0 and 2 late |

`benchmarks/controller_starvation.py` (now `overload_recovery.py starvation --hogs 2`) confines the five controllers of the rated system, and two busy loops, to one core for 20 s. In one
run two tables were late and the leader changed once. The host had 8.7 busy cores before, 6.6 meanwhile and 8.9 afterwards, and the
first timely push came 0.6 s after the release.

**Wrong guess:** that the repair was everything. With only the repair and the probes changed, 13 to 22 tables were still late, on a host that was 1.7 times
slower. On such hosts, from which the hypervisor took 110 to 530 core-seconds, every table is still late, and the worst run fell back on the default.
2764152 was not measured there.

## A restarted detector that reached only substations

It took its time from controllers and detectors alone, and reports nothing without one. It now asks four substations with each heartbeat,
from 400 ms after its start. Two must agree, so that one stolen substation key cannot date its events. A multicast request was
rejected: every substation would sign a reply, for every detector of a cold start.

## A skipped table with a period of 10 s

The leader skips a table if the frequency has fallen while a supply's site is unheard, since it may have missed a loss from before the
snapshot. It tested that at the last moment, up to 6 s after the snapshot. With a plane down, some site is often silent for 200 ms, and the
frequency was still falling after a loss that the table covered. A site now counts as heard once it has been heard 400 ms after the snapshot.

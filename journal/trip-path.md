# The trip path on a shared host

## Problem

One event wakes 1,400 processes up to 20 times each. The first rated runs had no late trip on the
default network, but three large events on 80 ms paths took 99 to 108 ms, and cascades starved the
reports. System-wide `perf` profiles, cut to the window after each detection, showed why:

- A delivery cost the emulator 11 us and a bare receiver 33 us. The profile was flat, about 1 us in each
  function: every process wakes to cold caches, under nested paging.
- Waking another core, and programming a timer, are hypervisor exits, and were the largest items.
- A real substation cost 260 us for each event: 82 verifying, 75 in the kernel, 95 elsewhere.

Figures are event overhead in ms, p50 / worst. *Shared* means that other jobs ran on the host, so only
large differences count. Commit 8df0130 has the kept attempts up to 7, and runs reports above trips.

## Attempts

| | change | measured with | before | after | kept |
| --- | --- | --- | --- | --- | --- |
| 1 | One shard for each core, in place of 16 | bare, 80 ms, shared | 10.1 / 22.4 | 3.8 / 8.2 | yes |
| 2 | Pin each shard and its nodes to one core | the same | 3.8 / 8.2 | 3.6 / 6.7 | yes |
| | 1 and 2 together | bare, 80 ms, idle, alternating | p50 63.6, 10.1, 8.9 | 7.2, 3.9, 2.8 | |
| 3 | Send all that is due for one node together | bare, 80 ms, shared, alternating | p50 4.2, 3.8, 4.2 | 3.1, 3.2, 3.0 | yes |
| 4 | Shards help to wake each other | bare, no delay, shared, alternating | p50 3.3, 4.9, 5.9 | 3.8, 5.6, 4.3 | no |
| 5 | Real-time priority for the other emulator threads, feeders and controllers | rated, shared: control lateness p99 | 106 | 2.3 | yes |
| 6 | The shard at the nodes' priority, yielding after four nodes | 80 ms triple, shared | 23.7 / 28.0 | 16.3 / 17.3 | yes |
| 7 | No address randomization in the test bed | the same | 16.3 / 17.3 | 11.4 / 12.8 | yes |
| 8 | Hold identical copies for 100 ms, and send them from an ordinary thread | bare, CPU seconds for 20 events | 3.8, 3.5 | 3.0, 2.7 | replaced by 9 |
| 9 | Send them from the shard, four nodes at a time | the same | 3.0, 2.7 | 2.5, 2.4 | yes |
| 10 | Set no timer for such a copy | the same | 2.5, 2.7 | 1.6, 1.5 | yes |
| 11 | Three cores free of field nodes, reports below trips | rated cascade, shared | 1.6 / 18.2, 37 late reports | 1.6 / 2.4, none | yes |
| 12 | Pin also without real-time priority | unprivileged 80 ms triple, shared | 240 / 317 | 61 / 90 | yes |
| 13 | Drop the 100 us time slice of unprivileged nodes | bare, unprivileged, alternating | p50 5.2, 3.9, 3.2 | 4.0, 3.4, 3.4 | no |
| | 8 to 12 together | 80 ms triple, idle, alternating, three seeds | worst 11.4, 11.8, 14.7 | 9.6, 9.3, 10.1 | |
| | the same | rated | p50 1.38, 1.49, 1.43 | 1.29, 1.15, 1.28 | |

[event-repeats.md](event-repeats.md) has the change of the repeat schedule, and
[transport.md](transport.md) the emulator's lazy wake-ups.

## Wrong guesses

- **That the network should outrank its hosts.** With the shard above the nodes, repeats of one event
  preempted the first copy of the next. At equal priority a core that is behind batches by itself.
- **That `nice` protects a run from a compiler.** Linux divides a core among sessions first, and a run's
  share is spread over 32 cores. Its ordinary threads stalled for over 100 ms.
- **That pinning needs real-time priority.** One bare run on a busy host had a 22 ms tail when pinned, so
  I made pinning conditional. The real cluster then showed the opposite (12).
- **That reports should outrank trips.** That cured late reports, but a pinned node cannot move away from
  a controller's long cycle. A lower-priority controller moves, if a core is free (11).
- **That verification was the largest part.** It is a quarter of a burst. Wake-ups are most of the rest.

## What batching identical copies hid

This was removed in commit 6721684; the section after it has what replaced it.

Attempts 8 to 10 make the emulator depart from its delay model, so they need an argument. A copy is held
only if the node has been sent the same bytes, or is due to be sent them earlier. It changes no state at
the node, so no trip can come sooner because of it. It hides the processor time that repeats take from
the other nodes on the core, which do not share a processor in the field. A trip can come later than in
the model if the earlier copy then waits in, or is dropped by, a link's queue. `repeat_batch_ms = 0` turns
it off: on an idle host a rated cascade passes either way (1.5 / 2.2 against 1.5 / 3.6).

## Delivering every copy on time

Scenarios promise that no packet exceeds the longest delay, so the batching had to go. Without it the
80 ms triple took 115 ms, in one profiled run on a shared host. *Idle* is a Zen 3 guest, three seeds, with the variants alternating. Figures are
the worst overhead in ms unless stated. [signatures.md](signatures.md) has the largest gain.

| | change | measured with | before | after | kept |
| --- | --- | --- | --- | --- | --- |
| 14 | `UDP_GRO` on protection sockets, and a private packet for each shard | the shards' processor time in a triple, shared; one run each, and only the first had real-time priority | 282 ms | 202 ms | yes |
| 15 | A socket filter that drops known copies | attaching one, in a loop | | 25 us alone; 54 us with 16 processes | no |
| 16 | Nice values for feeders and batched classes | unprivileged triple, idle | 13.8, 13.0, 15.3 | 12.4, 12.9, 14.7 | removed, then 19 |
| 17 | Repeats on a second thread, of equal weight without real-time priority | the same | 18.5, 21.6, 24.9 | 25.0, 22.7, 49.2 | with 18 |
| 18 | That thread at nice 19 | the same, with 16 | 16.6, 20.2, 13.6 | 11.3, 12.6, 14.8 | yes |
| 19 | 16 again, in large clusters only | the same, with 18 | 21.3, 12.9, 14.7 | 11.3, 12.6, 14.8 | yes |
| 20 | A 1 ms slice for unprivileged nodes, in place of 100 us | unprivileged, three events at once, idle | 24.7, 44.7, 24.8 | 15.0, 25.7, 24.7 | yes |
| 21 | Wake the shard 80 us early, and spin | p50 with no jitter, idle | 1.09, 0.99, 0.97 | 0.98, 0.98, 0.97 | no |
| 22 | A second copy straight after the first | p50 of 20 events, idle | 1.70, 1.48, 1.55 | 1.42, 1.28, 1.70 | no |
| 23 | No second notice beside the bitmap in a long episode | copies for each node and event | about 31, counted | 20, by construction | yes |
| 24 | Times and pins as differences | bytes for each earlier event | about 47 | at most 22 | yes |

Kept but not measured by themselves: dropping an identical repeat by its hash before decoding, writing the
relay's and the feeder's records later, and holding repeats while first copies are overdue.

- **The socket filter** looked ideal, and needs no privilege. But each attachment is compiled under a global
  lock, at about 3.4 us each across the host: 10 ms for one event's 2,800 sockets. A cascade would need about
  three attachments for each event, since the episode in a notice changes between rounds.
- **A host that is behind must be late with something.** In one queue, repeats delayed first copies and
  starved the feeders and reports for the whole of a cascade. Repeats are still due at their modelled times,
  but have the lowest priority. This is no free gain: their p99 lateness is 2 to 3 ms for most spaced events
  at rated size, 27 ms over all copies of a long series, 40 to 115 ms in a burst, and a second at growth size.
- **Making the repeat thread ordinary when it is behind** left repeats 3.4 s late on a shared host. It sleeps
  instead. It must leave some time, since late trips on saturated cores came almost exactly 50 ms late, which
  is what the kernel reserves for ordinary threads in each second.
- **Attempt 22** should gain 0.14 ms, the minimum of two jitters. That needs jitter to be independent between
  consecutive packets, which holds in the model and hardly in a real queue. It also adds a fifth to the copies.
- **A late wake-up could mix versions.** A substation that woke after the guard had ended found two events in
  its sockets, and tripped on the later one's table if it read that first. Such a notice is now handled after
  both planes' batches. Three seeds of `80ms_across_switch` pass; no unit test covers it.

## Simultaneous events without real-time priority

Three large events at one instant on 80 ms paths took 103 to 111 ms. A scheduler trace of the 12 ms after
the first copies were due gave, for each core: substations 5.7 ms, the shard 2.1, detectors 2.0, feeders 0.35.
The last trip came at the end of *all* that work, because the ordinary scheduler keeps no order.

Figures are the worst latency in ms, on three seeds of an idle Zen 3 guest, with the variants alternating.

| | change | measured with | before | after | kept |
| --- | --- | --- | --- | --- | --- |
| 25 | Feeders and background shards yield after each wake-up | unprivileged, simultaneous | 111.1, 103.1, 103.8 | 103.4, 98.4, 99.1 | yes |
| 26 | Replicate later rounds on arrival, and serve detectors last; not measured apart | the same | 111.1, 103.1, 103.8 | 98.0, 96.2, 92.9 | yes |
| 27 | Serve bitmaps last too, from the same thread | the same, with 25 and 26; two seeds | 93.6, 96.9 | 94.4, 98.7 | no |
| 28 | The shard yields too | the same, with 27 | 94.4, 98.7 | 94.5, 97.0 | no |
| 29 | Bitmaps on the repeat thread, where detectors' copies had moved | the same; up to 22 core-seconds stolen | 94.5, 116.6, 103.2 | 93.5, 99.6, 90.3 | yes |
| 30 | Defer signature checks across a table switch | across a switch; up to 17 stolen | 93.6, 102.3, 105.5 | 95.6, 112.0, 86.2 | yes |
| | 26, 27 and 30 together | across a switch, idle | 98.0, 97.8, 98.7 | 91.7, 85.8, and 87.7 while traced | |
| 31 | A detector reads fragments every 10 ms | growth: repeats' lateness p99, two seeds | 229, 213 | 180, 197 | no |
| 32 | Control shards pinned with their nodes | growth cascade | 112.4, 90.1, 133.1 | 89.7, 89.3, 103.6 | yes |
| | the same | no delay, events during a push | 7.7, 7.7, 8.0 | 8.0, 7.3, 8.4 | |
| 33 | Ingress on a spare core without multicast | unicast, 1,000 Mbit/s | 110.9, 87.8, 122.9 | 64.0, 67.7, 62.7 | yes |

Stolen time hides the separate gains of 29 and 30. The final runs, with both, took 85.6 to 86.6 across a switch.

- **A nice value is no priority.** The kernel runs a thread that has slept almost at once, whatever its weight, so
  each feeder got a turn and made its substation forward telemetry. Yielding puts it behind the others. This
  was measured on one recent kernel only.
- **The lazy wake-up put work into the burst.** A shard slept until its first copy was due, and only then
  replicated the rounds of the past 80 ms. Waking it early for every packet then saturated the ingress without
  multicast, which I saw only in the last runs: 111, 96 and 132 ms for the triple. It now applies to multicast only.
- **I took the detectors' 29% of each core at growth size for wake-ups.** Attempt 31 cut those from 4,200 to 1,400
  a second and left 27%. A profile then showed page faults and table decoding as the largest items.
- **Repeats at growth size are still a second late.** In a cascade the substations take 12.4 cores, detectors 3.7,
  feeders 3.4, the protection threads 5.3 and the controllers 2.5. No order of work cures that.
- **I expected 32 to keep a trip from queueing behind a table push.** It did not, and the cause of those 8 ms is
  not known. It stays for the growth cascade, and 7% less processor time over the three cases of that comparison.

## The median on the default network

Overhead p50 in ms, three seeds, alternating on an idle host.

| | change | measured with | before | after | kept |
| --- | --- | --- | --- | --- | --- |
| 34 | Leave default trailing fields out of a notice | 12 events, no jitter or loss | 0.84, 0.86, 0.79 | 0.73, 0.74, 0.69 | yes |
| 35 | Attempt 22 again, with more events | 36 events, with 34 | 1.29, 1.32, 1.18 | 1.15, 1.06, 1.11 | yes |

Attempt 22 had too few events to show its gain. The objection stands: in a real queue two consecutive packets
have nearly the same jitter, and the copy then helps only against a single loss.

A substation now decodes every notice into one buffer, with a parser that keeps its stacks. I did not time that
by itself; `malloc` had been 1 to 2% of a burst.

## Not built

- **A first copy without the episode's earlier events** would gain 0.12 ms in a long episode. But a substation that
  has missed one of them would no longer hold its overdue targets, and could open a feeder that a make-up has
  replaced. A digest in their place is safe, and needs a new wire version.
- **Static linking and huge pages.** The fault shim needs a dynamic C library,
  and a huge page is a quarter of a substation's memory limit.
- **A one-time authenticator in the table.** A hash preimage proves which contingency tripped, but does
  not bind the detection time or the pin, and those decide the version.
- **Shorter holds.** The 85 ms is the longest path plus a margin; less allows mixed versions.

## Whether the growth cascade had regressed

After two of three seeds failed at ddee591, bf601f0 and 339946a ran alternately on one idle host, with at
most 1 stolen core-second a run:

| seed | bf601f0: worst trip, worst report | 339946a |
| --- | --- | --- |
| 121 | 92.5, **343** (5,091 late reports) | 89.1, 119 |
| 122 | 92.1, 140 | 99.8, 120 |
| 123 | 89.0, 140 | 92.3, 119 |

Reports are better. The worst trip is later on two seeds of three, and three runs cannot tell that from noise.

## The runs of release 0.1.0

### Method

`make benchmark` runs every case on this page. To choose cases, seeds and run length:

```
/usr/bin/python3 benchmarks/run_benchmarks.py rated_series floor --seeds 111 112 113 --episodes 9
```

The figures are from an otherwise idle KVM guest with 32 AMD EPYC (Zen 3) cores and Debian 12, as root
unless stated. Cluster cases run `ras-sim` at rated size, about 2,700 processes, with telemetry skewed by
Zipf exponent 1, and are audited. Bare cases run `fanout-benchmark`: 1,200 receiver processes and the
same telemetry rate, with no signature, table or station LAN. A list of three figures is three seeds.

*Latency* runs from detection to an event's last feeder. *Overhead* is latency minus the longest of the
targets' best path delays. **With fewer than 100 events, the p99 is the worst event.** Times are in ms.

**The figures are for release 0.1.0:** unless stated, commit f2a2878 and seeds 111 to 113. The two series have nine episodes,
and the other cluster cases one. *Stolen* time is what the hypervisor withheld during a run, in
core-seconds. It is stated where it exceeds 10. The *second host* is another idle 32-core EPYC guest, with
seeds 121 to 123 at commit 339946a.

### Against the baseline and other designs

The product, the baseline and the bare programs were timed alternately.

| design | case, events on each seed | p50 | p99 |
| --- | --- | --- | --- |
| **overhead, default network** | | | |
| floor: bare multicast through the emulator | `floor`, 100 | 0.99, 0.86, 0.86 | 2.09, 1.42, 1.37 |
| the product | `rated_series`, 107 or 108 | 1.16, 1.12, 1.16 | 1.81, 1.82, 1.78 |
| the baseline | `rated_series`, 36 | 3.24, 1.61, 1.52 | 17.0, 2.40, 2.06 |
| **latency, no WAN delay** | | | |
| the product, to the last target | `no_wan`, 107 or 108 | 2.58, 2.70, 2.42 | 4.01, 6.96, 3.82 |
| bare clients of nats-server, to the last receiver | `nats_no_wan`, 100 | 7.66, 6.11, 6.36 | 18.2, 14.8, 13.5 |
| **latency, 80 ms paths** | | | |
| the product: 5% loss, the three largest events within 20 ms | `80ms_triple`, 3 | 94.6, 84.9, 85.8 | 98.8, 85.1, 86.0 |
| bare, relayed by all five controllers (seed 81, a separate run) | `central_80ms`, 20 | 162.3 | 162.6 |

On seed 111 the floor had 33 stolen core-seconds, and the baseline had 112 and violated P3. The product
violated no promise. One of its events on seed 113 took 85.5 ms, with 53 ms of overhead, as a held event does.

The product sends its first copy twice and the floor once, which is worth about 0.15 ms at the median.
The series' events are random ones, so the last target is one of fewer substations than nats-server's
1,200 receivers; every node still receives every event.

All of multicast's gain is work moved into the network: a detector sends one datagram for each plane
and round.

### Against the targets

| target | measured | met |
| --- | --- | --- |
| overhead p50 1 ms | 1.16, 1.12, 1.16 | **no** |
| overhead p99 3 ms | 1.81, 1.82, 1.78 | yes |
| within 1.5x of the floor | p50 1.17x, 1.30x, 1.35x; p99 0.87x, 1.28x, 1.30x | yes |
| p99 half of nats-server's | 4.5x, 2.1x and 3.5x lower | yes |
| 80 ms paths, 5% loss, the three largest events within 20 ms: 92 ms | `80ms_triple`: worst 98.8 (8 stolen), 85.1, 86.0 | **on two seeds**; no late trip |
| the same without real-time priority | `80ms_triple_unprivileged`, on the second host: worst 86.8, 88.8, 89.3 | yes |
| the same, all three at one instant | `80ms_simultaneous`: worst 88.2, 87.5, 87.3 | yes |
| the same, at one instant and without real-time priority | `80ms_simultaneous_unprivileged`: worst 89.6, 93.8, 98.7 | **on one seed**; no late trip |
| held events: 92 ms | `held`: worst 84.4, 84.6, 84.2 | yes |
| the same on 80 ms paths, two large events across a table switch | `80ms_across_switch`: worst 86.6, 85.6, 85.8 | yes |
| leader killed at the event: p99 up by under 1 ms | `leader_killed`: worst 1.44, 1.33, 1.49 in 14 events | yes |
| telemetry at 3x: the same | `telemetry_3x`: worst 1.52, 1.30, 1.50 in 14 events | yes |
| saturated 5 Mbit/s link: the same | `saturated_link`: worst 1.74, 1.32, 1.87 in 14 events | yes |
| a verified table in 200 ms | median 138, 139, 157 on 8 threads; 201, 188, 191 at 3x telemetry | yes, at rated load |
| rated telemetry on half a core | 0.10 core to receive and authenticate; 0.22 for the whole controller | yes |
| substation: 8 MB resident | 6.4 MB at most, at commit e25b0c7 | yes |

**The deadline needs cores that the host really provides.** In a further set at commit 93b132b, the
hypervisor withheld 21 to 982 core-seconds from each run of `80ms_triple_unprivileged` and of three unicast
cases. None of the twelve passed: nine had late trips, one exited with 3, one no event, and one did not
arm.

An event is held if it falls in the 85 ms after a table switch, which is 4.25% of the time, or while
its table is unsettled or overdue. The series avoid that window, and one of the 323 events of `rated_series` took
85 ms. The window is the longest path plus a margin; a shorter one would allow mixed versions.

These were measured once, at commit ec7f6b4 or earlier, on another 32-core EPYC guest:

| case | result |
| --- | --- |
| `ingest_600k` | One controller received 600,528 datagrams/s on 0.59 core, and dropped none. |
| `rated` | A substation's tables take two datagrams each 2 s: at most 10 kbit/s on each plane. |
| `bridge` | Bare IP multicast between 40 network namespaces, with no emulator: p50 13.2, p99 17.2. The kernel makes the 1,200 copies on one core. |
| `central` | On the default network, bare relaying by the controllers has p50 61.8 against the floor's 69.0. Path delays are drawn independently, so some two-hop routes are shorter than the direct one. |

### Where the time goes

| stage | at the median | basis |
| --- | --- | --- |
| jitter | 0.4 | The model adds 0 to 1 ms to each of two back-to-back copies, and overhead counts it. Without jitter and loss, the median is 0.69 to 0.74. |
| two access links at 10 Mbit/s | 0.23 | Computed: about 120 bytes and 28 of headers, stored and forwarded twice. |
| the episode's earlier events in the notice | 0.12 | Computed: about 14 bytes each, and 5.5 of them in `rated_series`. |
| replicate and wake | 0.15 | The floor minus its own jitter and links. |
| detect, sign, verify, evaluate and command | 0.25 | The remainder. A signature check from cold caches takes about 0.09. |

A substation allocates no memory between a notice and its commands; `tests/field/allocation_test.cpp` and
`tests/goose/station_lan_test.cpp` check the calls on that path. It does allocate for a notice that it
defers, or whose table it lacks. A detector makes a few small allocations for each event.

With equal paths the host is the limit: one core wakes 48 field nodes in turn. Nodes on their own
computers do not queue like this. For simultaneous large events on 80 ms paths, `ulimit -r 21` gives the
test bed real-time priority, and up to 11 ms more margin.

### Growth

2,400 substations, 18,000 feeders, 1,000 contingencies, 120,000 telemetry datagrams/s and 2 Mbit/s links.
Seeds 101 to 103 at commit ddee591.

| case | events | worst latency | worst report | repeats' lateness, p99 | stolen |
| --- | --- | --- | --- | --- | --- |
| `growth` | five, 200 ms apart | 90.5, 86.7, 87.5 | 128, 119, 119 | 160 to 720 | 27, 0, 10 |
| `growth_random_cascade` | ten, 50 ms apart | 90.0, 88.4, 89.3 | 124, 117, 126 | 850 to 980 | 45, 4, 1 |
| `growth_cascade` | the ten largest, 100 ms apart | **138, 124**, 89.7 | 130, **167**, 135 | 1,180 to 1,310 | 19, 67, 3 |
| the same, on the second host | | 89.1, 99.8, 92.3 | 119, 120, 119 | | 0, 1, 1 |

The first two cases violated no promise. **`growth_cascade` held in four runs of six**, once by 0.2 ms. The two
others had 29 and 294 late trips, and one also 742 late reports. It keeps at least 27 of the 32 cores busy, so any stolen
time or other work makes it miss. The host cannot deliver every repeat on time at this
size. Five controllers share it and take 0.9 to 1.8 s for a table, so most events are held for 85 ms.

# Running on many machines, and the stress size

## Problem

One host cannot lose power or be partitioned for real, and cannot run 24,000 processes at speed. The
same scenario and audit must work across machines. Current figures are in
[the last section](#the-runs-of-release-010). What a detector receives and sends on a large grid has
[its own entry](field-node-cost.md).

## One grid, many hosts

Each host runs a replica of the grid from the same seed and steps, and the replicas exchange only
breaker positions. A single grid process would be one more machine that no fault may touch.

The first rated run used 25 machines: power loss on all five controllers at 17.7 s (restart 4 s
later), one controller and 12 zones partitioned from 49.7 to 58.9 s, power loss on a zone host at
76.7 s (restart 9 s later), controllers 0 and 1 partitioned from 100.7 to 113.9 s, and the leader's
machine destroyed at 115 s. It had 19 events and 10,627 trips, the latest at 87.2 ms, and reports by
137 ms. chrony reported an RMS offset under 0.25 ms.

P1 to P7 held. **P8 failed, through the test bed:** a partition of the network also partitioned the
physics. A partitioned or rejoining replica saw the lost generation but not the other hosts' shed,
and its substations tripped on under-frequency. Now a host without nodes relays positions around the
partition, and a rejoining host waits for positions before its grid starts. The second run passed.

In the second run the power loss also killed chronyd on the time server. The other hosts went on
reporting their last RMS offset, at most 0.06 ms, while a direct query after the run found up to
2.9 ms. The first run's figure may be stale in the same way.

## Stress size, first round: 4 times rated

| attempt | outcome |
| --- | --- |
| 10 times rated | Provisioning was quadratic: 80 s. It now takes 7 s. |
| 10 times, again | Never armed. Telemetry reached 150,000 to 240,000/s, and a table took 5 to 17 s. |
| 4 times | Passed; tables were pushed 294 to 763 ms before activation. |
| 6 times | One host stopped at start-up (see below). Tables took 1.7 s, and every one was late. |
| 10 times, with a profile | Eight elections in the run, and one table. |
| 6 times, with PTDF solves in blocks of 8 | Tables took 1.1 s. No promise violated, but one controller's host delivered half the telemetry. |
| 7 times | 19 of 21 tables late; 94 trips missed the deadline. |
| 5 times, 32 s to prepare | Not armed at the start time. |
| 5 times, 48 s to prepare | Every table and trip on time, but one controller reported the largest episode after 199 ms. Its main loop had a 56 ms cycle in that second, and its emulator was up to 164 ms late during the run. Whether the host or the controller stalled is not known. |

The blocked solves cut the computation on an idle host from 1.29 to 0.94 s at 6 times, and from 3.2
to 2.5 s at 10 times. Reaching 1.4 s with room for the commit and push needs sparse sensitivities, or
reuse of the matrix while the topology is unchanged.

**Wrong guess: the controller's main thread is saturated.** `top -H` showed it at 85 to 100%, but
also showed the emulator's sleeping main thread at 100%: the first thread's row held the process's
total. `perf` by thread ID gave 0.67 core at 6 times, and 0.46 to 0.63 at 10 times, where less
telemetry arrived. Per-node scans did not appear in the profile.

**Wrong guess: the grid replica is costly on a controller's host.** All `ras-sim` main threads
together took under 0.2 core, so the replica stays. The emulator's telemetry threads took 1.6 to 1.9.

**Table requests.** At 6 times, 0.42 of the main thread's 0.67 core was in libsodium. The probable
cause is signed table requests, which were not counted: a field node asks every 170 ms once a push is
800 ms behind its snapshot, and above 4 times rated every push is. Asking later would remove that
load, but would shorten the time to repair a lost push at every size. The thread was not saturated,
so the timing was left unchanged.

## Stress size, second round

### The emulator on a controller's host

`trunk-benchmark` reproduces that host on one machine. Two fifths of the delivery thread was
`pop_heap` on 25,000 deliveries in flight. Half of the trunk's thread was `malloc`, of chunks that
another core had just freed. Each row adds to the one before. Three alternating runs at 600,000
datagrams/s, on a host with a load average of 60:

| change | cores | lateness p99, ms |
| --- | --- | --- |
| None | 1.54, 1.47, 1.51 | 2,884, 459, 2,621: it fell behind |
| A heap for the next millisecond only, and unsorted buckets for the rest | 1.25, 1.33, 1.58 | 11, 3.3, 721 |
| One owner for a trunk batch, not two allocations for each packet | 0.98, 1.06, 0.93 | 2.0, 2.3, 1.9 |
| Batches of 3 ms, not 1 ms, and the trunk sleeps between reads | 0.65, 0.74, 0.74 | 2.0, 2.6, 2.3 |
| A delivery thread for each plane | 0.72, 0.88, 0.86 | 1.5, 1.9, 5.6 |

The obvious fix, more threads, is the only step that costs CPU. It stays because the real hosts were
slower: there the two threads took 0.33 to 0.42 core each, which would leave one too little margin.

### A late push amplifies itself

With the telemetry delivered and a table that took 1.3 s at the median, 17 of 22 pushes came after
their activation time. 4,819 trips of one episode missed the deadline, and the latest report took
762 ms. Three things amplified the lateness:

- **Signed requests.** Every substation asks six times a second for an overdue table. A controller's
  main thread was at 0.96 core, much of it in libsodium. The first round had seen this and left it.
  A request to a controller now has a MAC; only a detector needs the signature.
- **Repair during the push.** A substation asked for the common section 20 ms after its zone's had
  arrived, while the paced push had it queued for up to 150 ms. So each fetched it by unicast. They
  now wait until the pacing has ended.
- **The emulator turned lateness into loss.** A datagram that the real network had delayed by 100 ms
  saw the access link as later ones had left it, and was dropped as if its queue were full: up to
  14,000 protection datagrams at one controller.

The next run had these three fixes and a faster table computation, so their separate gains are not
known. It passed, with one of 22 pushes late and the leader's table at 1.05 s. A further run told
glibc to keep freed memory (`mmap_threshold` and `trim_threshold`): 0.97 s, and no late push. That is
one run each, and every arena would keep its peak, so the setting was not adopted.

### Every run at the stress size since then

| scenario | leader's table, median | late pushes | latest trip, ms | latest report, ms | result |
| --- | --- | --- | --- | --- | --- |
| `stress` | 1.05 s | 1 of 22 | 77.6 | 123.2 | Passed. |
| `stress`, with the glibc setting | 0.97 s | 0 of 22 | 80.6 | 121.4 | Passed. |
| `stress_held` | 1.08 s | 1 of 22 | 89.6 | 129.2 | Passed. |
| `stress` | 1.06 s | 3 of 21 | 76.9 | 119.9 | Passed. |
| `stress_held`, later code | 0.77 s | 0 of 22 | 111.3 | 123.6 | 46 late trips. |
| `stress`, later code | 2.00 s | 18 of 19 | 97.7 | 218.9 | 26,181 late reports. |

After four passes I reported that the stress size held. The last two runs, on a new set of machines,
showed that it has no margin. In the first, all the late trips were on one zone host, which was also
the only one with a trip over 95 ms in the second. In the second, the leader's host computed tables
2.6 times more slowly than 90 s before, and its emulator ran up to 2.4 s late. That points to
contention for the physical machines, but neither run recorded steal time, and one run each cannot
rule out the code that changed in between. I did not repeat them, and measured 8 times rated instead,
where both scenarios passed with every push over 400 ms early: tables in 0.67 and 0.66 s, the latest
trips at 68.9 and 82.0 ms, and the latest reports at 130.9 and 124.1 ms.

Not tried: a longer lead for larger grids, and followers that skip their own computation, which takes
most of a core at this size.

## Stress size, third round

### Where the leader's 8 cores go

One `stress` run, after the margins for each set had been added, with `perf` on the controllers' hosts
for 16 s of it. It passed, with the latest trip at 88.2 ms and the latest report at 120.7 ms. But the
leader's table took 1.43 s at the median, and 14 of 21 pushes came after their activation time, by up
to 206 ms. The hypervisor stole 2.2% of the leader's host, and up to 8% of the others.

| part | cores |
| --- | --- |
| Table computation | 2.1 |
| Telemetry ingest, two threads | 0.8 |
| The controller's main thread | 0.4 |
| Test bed: emulator and grid replica | 1.4 |
| Test bed: the tunnel, and the kernel's workers | 0.7 |
| Idle | 2.6 |

So the product takes 3.3 cores, two thirds of it for the table, and the host is not saturated on
average. The limit is the table's elapsed time on its four threads.

### What was tried

**`ingest-benchmark` had hidden the cache misses.** It sent the rated grid's points in order of their
IDs. With `--scale 10 --rate-per-s 600000` and a random order, three alternated runs at a load average
of 60 to 80 gave:

| change | before | after |
| --- | --- | --- |
| MAC keys in arrays, not a hash table: the lookup's share of the ingest threads | 17.3, 18.3, 16.6% | 7.2, 7.0, 5.9% |
| Prefetch the record 16 samples ahead: cores of the thread that stores | 0.119, 0.113, 0.114 | 0.048, 0.057, 0.059 |

Both were kept, and the run above has them. The first change's gain, about 0.15 core, was within the
noise of the benchmark's total, so only the profile shows it. Of what remains in the ingest threads, 48%
is the kernel, 28% BLAKE2b and 8% decoding.

**Wrong guess: the sparse solve is slow.** `solve_angles` was 20% of a table. Its backward pass visits
74,500 entries in 54 to 71 us, under 1 ns each. Reversing each column's order gave 55 and 70 us, and two
accumulators 63 and 78, so neither was kept. The cost was the number of solves, and the largest caller
was the exact margin of each set.

### The final runs: four failures

I fixed the number of runs beforehand, two of each scenario, and this time recorded each host's steal
time. All four violated P2 and nothing else; [Larger grids](#larger-grids) has
the rows.

The earlier suspicion of contention is now measured. Of the 160 runs of a zone host, the six with over 30%
steal all had late trips, and one of the other 154 did, at 7.7%. That is not the whole cause. The
corrected margins have made the table slower, 1.2 to 1.5 s where it was 0.8 to 1.1 s, on a leader's host
with under 3% steal. So 67 of 85 pushes were late, and the median trip of `stress` took 85 ms where the
run above took 24. An event that is not held has about 35 ms to spare on this network, and a held one 15 ms.

The two gains in ingest were small beside that. The next step is the table's time, or a lead that grows
with the grid.

Eight times rated then ran twice on the same code. The controllers' records were too large to copy with the
others, and I released the machines before noticing, so neither run could be audited. From the breakers'
records, `stress` had no late trip, and `stress_held` had 12, up to 110.4 ms, all on the host with the most
steal (18%).

The rated run with machine faults passed again. The one before it had 11,423 trips, the latest at 88.1 ms,
and reports by 146.8 ms.

## Faults found in the test bed

- **A node's port was taken.** The port blocks assumed that ephemeral ports start at 32768. On these
  hosts they start at 16384, and one detector failed to bind. The reservation now reads the range.
- **A false pass.** The merge took any unfinished host for one that had lost power. At 6 times, the
  overloaded controller's records were copied before it finished, so the audit passed and named the
  second slowest telemetry rate as the slowest. Unfinished records now fail the run unless a declared
  fault stops that host.
- **A shortfall that passed.** The merge printed the slowest controller's rate and exited with 0. Each
  host knows only its own share, and a real partition drops datagrams where no emulator counts them.
  So the merge judges the controllers' logged rates, outside the declared faults.

## The runs of release 0.1.0

### Results

These are for release 0.1.0. The hosts were AMD EPYC virtual machines with 4 GiB for each core, joined by user-space tunnels with
round trips of 2 to 3 ms. Each controller had an 8-core host, and a 2-core relay served the time.
Processor speed varied between hosts and between runs. Each row or paragraph is one run.

After each run, chrony's RMS offset was at most 0.50 ms on every host. Its round trips, at most
5.8 ms, bound any further error from asymmetric paths to half of that.

#### Rated size, with faults

`benchmarks/multihost/rated.toml` ran with its zones on 20 hosts of 4 cores.

| scenario time | fault |
| --- | --- |
| 28 s | Power loss on all five controller hosts, restarted 3 s later. |
| 49 to 59 s | One controller and 12 zones partitioned from the rest. |
| 76 s | Power loss on a host with two zones, restarted 9 s later. |
| 100 to 113 s | The leader and one follower partitioned from the rest. |
| 142 s | The new leader's machine destroyed. Its records were copied about 3 s before. |

Every promise held, by the audit and by the second checker, over
19 events and 10,628 trips. The latest trip took 88.1 ms and the latest report 117.9 ms. The median
trip took 84.9 ms, because most steps fall on a table switch, where events are held.

#### Larger grids

`benchmarks/multihost/stress.toml` has ten times the rated substations, zones, feeders and telemetry,
with 300 contingencies. `stress_held.toml` puts its episodes on table switches. For another size,
scale those four keys and `min_largest_event_trips`. The zones ran on 40 hosts of 8 cores, with no
faults. Each run has 7 events.

At ten times rated, each controller received 645,000 telemetry datagrams/s, and each run had about
38,000 trips. *Steal* is the share of a host's processor time that its hypervisor gave to other guests.

| scenario | leader's table, median | pushes after activation | latest report | latest trip | trips over 100 ms | steal on their hosts |
| --- | --- | --- | --- | --- | --- | --- |
| `stress` | 1.48 s | 20 of 21 | 125.2 ms | 184.2 ms | 715 | 8, 32 and 33% |
| `stress_held` | 1.22 s | 6 of 22 | 125.3 ms | 137.4 ms | 267 | 34% |
| `stress` | 1.48 s | 21 of 21 | 132.7 ms | 282.1 ms | 455 | 35 and 61% |
| `stress_held` | 1.47 s | 20 of 21 | 122.6 ms | 312.3 ms | 543 | 66% |

**The stress size does not hold: all four runs violated P2.** Every other promise held. There are two
bottlenecks:

- **The leader's table.** It must be computed, committed and pushed in the 1.4 s between its snapshot
  and its activation, and takes longer than that on four of the host's 8 cores. While a push is
  overdue, every event is held for 85 ms, which leaves 15 ms to trip.
- **Starved zone hosts.** All late trips were on one to three of the 40 hosts. On the others, whose
  median steal was under 1%, the latest trip took 96.2 ms.

Eight times rated, with 9,600 substations and 48,000 feeders, is the largest size whose trips are on time
on hosts that get their processors. These runs have only the zone hosts' records, so they were not audited:

| scenario | trips | latest trip | trips over 100 ms | steal on their host |
| --- | --- | --- | --- | --- |
| `stress` | 30,370 | 85.2 ms | 0 | |
| `stress_held` | 30,431 | 110.4 ms | 12 | 18% |

The journal lists every run, including those that passed with an earlier and
faster table computation: two at eight times, and five at ten.

`build/bin/trunk-benchmark` measures the emulator on a controller's host. At 600,000 datagrams/s it
takes 0.87 to 0.93 core, over three threads, on an idle 32-core AMD EPYC.

#### Cost at a field node

`build/bin/node-cost-benchmark`, on the same host. It protects 8% of the feeders at random, since
the generator's regular pattern would compress too well. Table bytes are for one plane, every 2 s.

| multiple | 1 | 2 | 4 | 10 |
| --- | --- | --- | --- | --- |
| Table bytes to a substation | 1,897 | 1,639 | 1,661 | 2,458 |
| Table bytes to a detector | 37,090 | 51,386 | 84,500 | 202,163 |
| Detector's CPU time for a table | 2.0 ms | 2.3 ms | 3.2 ms | 7.5 ms |
| A line's event: targets | 17 | 12 | 12 | 9 |
| its bitmap | 19 bytes | 14 bytes | 26 bytes | 14 bytes |
| The largest event: targets | 1,009 | 2,009 | 4,009 | 10,023 |
| its bitmap | 114 bytes | 210 bytes | 385 bytes | 918 bytes, in 2 datagrams |
| its evaluation at the detector | 0.06 ms | 0.07 ms | 0.11 ms | 0.33 ms |

A substation's table traffic is nearly constant. An event's bitmap follows its number of targets, not
the size of the grid. **A detector's table traffic and decoding still grow with the grid**, because
it must be able to give the exact entry to any substation that missed the table. The
journal has the alternatives, from `encoding-options-benchmark`.

### Limits of the method

- A step must be a `restore`, or a `trip` of listed contingencies, without `align`. Each host plays
  the steps alone.
- The grid replicas exchange breaker positions every 10 ms, so their frequencies differ slightly.
  The audit uses the replica with the longest record.
- The datagrams between emulators are up to 64 KB. Only a network with an MTU of 60,000 was measured.
- Traffic between emulators and between replicas is not authenticated. Use a private network.
- At 8 and 10 times rated, the hosts and tunnels delayed some bursts of protection datagrams by 40 to
  460 ms, in runs that passed too. So a run that only misses deadlines there exits with 3, not 1.

## The stretch size on a public grid

One 32-core host is saturated at the target size, so it cannot answer these questions:

1. Are the repeated commands, the missing trips and the version mix of [those runs](time-breakdown.md) the host's, or the scheme's?
2. What breaks first on case9241pegase, with 30,000 feeders, 1,000 contingencies and no multicast, while a controller's machine loses power and a zone is cut off?

### First run: no commit for 70 s

There were 38 hosts of 8 cores, 18,236 processes and no registered unit. After the first two losses that were held, at 33.7 s, no table was committed until the field nodes stopped at 106 s.
The followers then stored 15 tables in 7 s.

After a held event all 7,906 substations state their selection, mostly an empty one, in about 110 bytes. The leader proposed each again every second until it was committed.
Each follower forwarded it every second too, and the leader proposed those as well. So once a commit took a second, the log grew by 9 MB a second, and never caught up.
The same loop needs only a slow disk at a smaller size.

| change | effect |
| --- | --- |
| The leader proposes no record that is in its uncommitted log. A follower pauses for 250 ms after a full batch. | With commits blocked for 5 s, 60 selections are in the log 60 times, not 420. |
| Large batches of records are compressed in the log. | Under 4 bytes for an empty selection. |
| Uncommitted entries get no slow start up to 3 MB. A table has 1.3 MB here, which was over the old limit. | 1.5 MB on an 80 ms path take under 0.25 s, not over 1 s. |

**Wrong guess:** that consensus packets were waiting behind the field's in one socket, and needed a queue of their own. That queue was a symptom.

### Second run: the main thread

With those changes tables were committed throughout. But the controllers' main threads were 69 to 100% busy with no event:

| part | leader | follower |
| --- | --- | --- |
| System calls that send | 50% | 23% |
| Receiving, authenticating and handling control datagrams | 17% | 27% |
| Snapshots of the telemetry, for `table_outdated` and for open branches | 11% | 15% |
| Storing telemetry | 9% | 14% |

Bursts are now sent by another thread, and an ordered map that took 6% is hashed. The leader's tables took 3.6 s at the median, so most events found only the local default.

### Later runs, with every unit and with faults

The leader's machine lost power at about 44 s, and the host of a zone with 362 substations was cut off from 57 to 72 s.

| build | the leader's table: median; longest | between pushes | result |
| --- | --- | --- | --- |
| 2fcd0fde: cheaper pairs | 2.7; 5.9 s | 2.8 to 6.7 s | Tables expired, so four of the six losses that shed used the local default. 241 of 705 trips were late, up to 215 ms. P2 and P6 were violated, and no other promise. |
| 71cba227: a shorter serial part, and pauses of the background work | 1.7; 3.9 s | 1.4 to 5.5 s | Thousands of substations were degraded in most 10 s intervals, although tables were committed in time. Trips took up to 264 ms. One loss tripped on a table and on the default, and another on two versions as well. |

Both have the times of the second leader only. The first lost the dead leader's records, because I had put them on the disk that lost power. The second **was not audited**: I released the machines before noticing that
one host's records had not been copied. So it does not show whether those two versions were early trips of one entry, or a mix. A run of the final code was spoiled by another job on the same machines.

**The next bottleneck** is probably the push. Each of 7,906 substations gets its own copy of the common section and its zone's on both planes, every 2 s, and the busiest field hosts were 70 to 80% busy. That was not profiled.
Deltas between tables would shrink it.

The replicas of the grid did not exchange tripped units, so no earlier run on several hosts could have had any.

# Running on many machines, and the stress size

## Problem

One host cannot lose power or be partitioned for real, and cannot run 24,000 processes at speed. The
same scenario and audit must work across machines. Current figures are in
[docs/multi-host.md](../docs/multi-host.md). What a detector receives and sends on a large grid has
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
time. All four violated P2 and nothing else; [docs/multi-host.md](../docs/multi-host.md#larger-grids) has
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

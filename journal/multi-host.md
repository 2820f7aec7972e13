# Running on many machines, and the stress size

## Problem

One host cannot lose power or be partitioned for real, and cannot run 24,000 processes at speed. The
same scenario and audit must work across machines. Current figures are in
[docs/multi-host.md](../docs/multi-host.md).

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

## Stress size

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
reuse of the matrix while the topology is unchanged. Neither is built.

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
so the timing is unchanged.

## Faults found in the test bed

- **A node's port was taken.** The port blocks assumed that ephemeral ports start at 32768. On these
  hosts they start at 16384, and one detector failed to bind. The reservation now reads the range.
- **A false pass.** The merge took any unfinished host for one that had lost power. At 6 times, the
  overloaded controller's records were copied before it finished, so the audit passed and named the
  second slowest telemetry rate as the slowest. Unfinished records now fail the run unless a declared
  fault stops that host.

# The scenario runner

## Problem

One command must start about 2,700 processes, disturb them on a millisecond schedule, and leave
none behind however it ends. Its records are the ground truth for every promise, so a mistake in
the runner shows up as a fault of the system, or hides one.

## Starting and ending processes

| option | verdict |
| --- | --- |
| A process group that the runner kills on exit | Does nothing if the runner gets SIGKILL or crashes. |
| A PID namespace or a cgroup | Needs privileges that an ordinary user or a container may lack. |
| A pipe whose end each child watches | Puts test-bed code in the daemons, and a paused child reads nothing. |
| `PR_SET_PDEATHSIG` with SIGKILL | Chosen. The kernel does it, for paused processes too. |

`posix_spawn` cannot set that signal, so the runner calls `clone(CLONE_VM | CLONE_VFORK)` itself. The
signal follows the death of the parent *thread*, which usually is a trap. Here it is the clean-up:
the supervisor's destructor joins its eight worker threads and reaps.

## One thread owns the state

The first sketch had a thread for each slow step. That makes `restart` at 5.0 s and `kill` at 5.1 s
on the same 1,200 nodes a race. Instead a step only sets the state that a process should be in, and
workers converge on it, one job for each process at a time. Requests to the operator API run on
their own workers and post their results back.

A `restore` is retried only until the next `trip`. Otherwise a request that was refused during one
episode would succeed after the next, and reclose feeders while that element is still out.

## Time 0

"Every node has a table" is too early: the first tables are computed while substations are still
starting, and arm nothing at those that were silent. Time 0 therefore waits for a snapshot taken
2.2 s after the last node started.

It is also 250 ms after that table's activation rather than on it. Tables switch every 2 s, so
otherwise every step at an even second would fall inside the 85 ms guard, and ordinary scenarios
would measure held events only. Scenarios that are about the switch use `align`.

## Reachability

`floor_us` could be read from the network at the instant of detection. Then a substation killed
10 ms later, before any datagram could arrive, would count as a reachable target that was missed.
Treating any fault within the 100 ms as an excuse would hide real misses, for example behind a
detector that died 60 ms after it should have sent. So each party must last only as long as it is
needed: the detector for 20 ms, the path for its delay, and the substation until the deadline.

## Copying a running node's disk

`snapshot_disk` must give a state that the disk really had. Stopping the node during the copy is a
pause that the scenario did not ask for. The runner reads the directory until two readings in a row
are equal.

## Late reports at rated size

The first rated run met every trip deadline, but for three large events within 100 ms (997, 621 and
446 targets) the reports arrived up to 237 ms after detection. A single event of 997 was on time.

| guess | test | result |
| --- | --- | --- |
| Other work on the host | The same run with a high scheduler weight | 237 ms again. Wrong. |
| The controller's main thread is busy | Its longest cycle, and a profile | At most 14 ms, and mostly idle. Wrong. |
| The stream's thread lacks real-time priority | Priority 1 for it and 6 for the client | 200 ms, at the same instant on all five controllers. Not enough. |
| The whole host is saturated | A profile of all cores in 20 ms bins | No idle core from 20 to 190 ms: about half was substations waking for repeats, and a quarter the emulator's protection shards. |

The simultaneous release on five separate processes was the clue, and should have come first.
Raising the controller's thread, the stream and the client above the substations gave 135 ms. It had
a cost: a long controller cycle then blocked the nodes pinned to its core. The test bed now keeps a
tenth of the cores free of field nodes instead, and the report path runs below the trip path.

The same saturation starved the feeder processes for over 100 ms, so that substations reported
healthy breakers as failed. On a host that stalls for several hundred milliseconds, that leads to
make-up for breakers that did open. The audit reports it, and the runner does not excuse it.

## Telling an overloaded host from a slow system

`rated.toml` ran ten times on a 32-core virtual machine whose host had other tenants, on five seeds
and two commits:

| time that the virtual CPUs waited for the host | runs | worst emulator lateness | result |
| --- | --- | --- | --- |
| 3 to 75 s | 3 | at most 30 ms | all passed |
| 331 to 1,359 s | 7 | 245 to 1,310 ms | all missed deadlines; 4 exited with 3, and 3 with 1 |

The emulator's own lateness separated the two groups. The three that exited with 1 also had a false
make-up or default trips, which overload never excuses.

## Make-up that the test bed caused

With several clusters on one disk, two scenarios ordered make-up although every target had opened.
The first guess was a regression in the controller's infeed estimate. But `frequency.jsonl` had a
gap of 1.4 s and of 0.5 s across the two events: the grid process had stalled, and the feeder
processes had kept stamping its old flows as fresh. To the controller that was good evidence that
the shed had no effect. The grid process now has real-time priority and writes its time series on
another thread, and a reading is stamped with the time of the grid's last step.

The same stalls exposed a mistake in the supervisor. A process that lingered after SIGKILL was sent
SIGTERM at the end of the run, and its exit by SIGKILL was then reported as a crash.

## Events during a push

On ACTIVSg2000, 2 of 22 events took 103 and 106 ms, and the emulator was 147 ms late, so the runner
blamed the host. Both events fell within a table push. A profile showed each detector decoding the
whole table on its trip thread, for about 9 ms; seven of them share a core here. With the decoding
on a background thread, the same scenario's slowest trip took 70 ms and the emulator was at most
10 ms late. So exit status 3 is not proof of an innocent system: a daemon that holds a core at
real-time priority also delays the emulator.

## Make-up after a slow station LAN

Two of the 100 swept triples ordered make-up (3 and 22 MW) with every target open. Both had about
2,000 targets, and a second rated cluster shared the host. Feeder processes got no CPU for 300 ms or
more, their substations confirmed `breaker_failed`, and the correction came just after the event
had expired. A real station LAN can stall too, so the fix is in the controller: a failure now counts
once a later measurement shows the breaker closed, or 1 s after the command. The feeder process also
reads its waiting commands before it sends a measurement.

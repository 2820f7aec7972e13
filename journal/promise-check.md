# An independent check of the promises

## Problem

The audit was written beside the product, so the two can share a misreading, and each of its
exceptions can hide a fault. The shipped scenarios mostly have one fault each, with generous gaps.

## Method

`tests/promises/check_run.py` was written from the record format and the promises, before reading the
audit's or the product's source. It takes only the entry rule from `tests/oracle`. It validates every
field, and checks what breakers and operator clients received. Its test plants violations of each
promise in the records of a real run.

It then checked 108 runs with 865 events, none of them a shipped scenario:

- 1, 2, 3, 5 and 7 controllers; 12 to 1,200 substations; one zone; all three public cases
- unicast, all paths at 0 or 80 ms, 2 Mbit/s links, up to 60% loss, bursts
- clocks off by 20 ms to 37 s on each role, with restarts, old disks and replays
- 26 seeded mixes of one controller fault and one field fault near each episode
- trips every 3 to 8 s, with a restoration between them

Most used 80 to 200 substations. The host's load average was 40 to 320 on 32 cores, so lateness
counted only where the emulator was on time.

## Result

No run had an invalid field, a second operation, a trip without a cause, a lost acknowledged item, a
version with two contents, or a closed feeder reported as tripped. 84 runs had no violation other than
lateness. The other 24:

| runs | violation | cause |
| --- | --- | --- |
| 8 | insecure grid, short shed | An overloaded host, mostly my own 12 clusters at once. In the logs that I read, telemetry stopped for seconds and a table took up to 9 s. |
| 5 | insecure grid, short shed | Targets were dead or jammed, and make-up was late or impossible: in most, no controller ran. |
| 5 | 101 to 111% loading, 48.5 to 48.7 Hz, shed off by 8% | The event came 0.1 to 2 s after a reclose or a load step, so the table described the earlier grid. |
| 1 | restored feeders tripped again under a new event, in the old episode | Every detector was cut off from the controllers across a restoration. |
| 1 | 48.6 Hz | The local default ran while an earlier episode's feeders were still open. |
| 1 | empty entries in the history | All five controllers restarted on empty disks. |
| 1 | 48.4 Hz | The event's site was partitioned from everything. |
| 2 | mixed versions, with the alarm | A partition between the events; 60% loss. |

These are limits of the design, and `docs/guarantees.md` states them. The third row is the one worth
removing. The fix would be to arm before reclosing: compute a table with the restored load, and close
only once it is active. It adds 2 to 3 s to each restoration, and was not built. Trips every 6 s or
more, with the restoration 2 to 4 s after each, showed no violation in 72 events once the
host kept up.

## Faults found and fixed

| fault | cause | fix |
| --- | --- | --- |
| Without multicast, a site's second event tripped after 165 ms on 200 substations. | One round to 247 nodes holds a 10 Mbit/s link for about 25 ms, and its first copies queued behind the earlier event's repeats. | Repeats use the control class when multicast is off. The same scenario and seed, `scenarios/unicast_limit.toml`, then took 99 ms (one run each). |
| `controllers = 9` ended with status 3, not 2. | The scenario parser had its own limit. | It uses the scheme's. |
| The audit reported a missing `degraded` flag after a slow start. | It judged times before time 0, for which cleared alarms are not recorded. | It starts at time 0. |

Left as it is: a 700 ms stall of the host delayed breaker positions, so three open feeders were
confirmed as `breaker_failed`. The make-up for them went out 0.3 s after the leader had corrected
their status to `tripped`. The excess was 2.5%. A committed order is not withdrawn.

## Wrong guesses

- I took `event_id: null` on under-frequency trips for a format error. They have no event.
- I recomputed every prefix on the episode's version. An episode that outlives its table continues on
  version 0, and keeps the feeders that it has.
- I required `mixed_versions` within 1 s. No controller can know before the partition heals.
- The first loss table showed 38 late trips at 20% loss and none at 5% in long bursts. All 38 were in
  one event, at the same instant as 43 in a concurrent run: a stall of the host. The measurement now
  leaves out an episode whose median is late, and says how many.

## Repeat at rated load

`scenarios/rated_faults.toml` has 2,698 processes and nine events. Its faults are a killed and a paused
leader, power loss on all controllers, old, empty and slow disks, a lost detector side, a lost plane,
partitioned targets, jammed breakers, 37 s of clock error, replays and chatter.

| commit | exit status | second checker | targets | slowest trip | slowest report | telemetry/s |
| --- | --- | --- | --- | --- | --- | --- |
| 8d6789c | 0 | no violation | 5,080 | 89.9 ms | 136.6 ms | 62,388 |
| 7390904, after the later fixes | 0 | no violation | 5,097 | 89.3 ms | 136.4 ms | 62,386 |

The only exceptions that the audit used were unreachable targets and stopped controllers. Both runs
have the same seed, and 18 events bound no failure rate; the campaigns do that.

## Second pass: scenarios from the interface alone

The audit's exceptions were [narrowed](audit.md#exceptions-against-the-promises-own-text) first. Then 165
directed scenarios and 140 seeded mixes ran on 60 substations or fewer, or on ACTIVSg200, each with a
new seed, and both checkers read every run. The former cover every action: trips 0.05 to 6 s after a
restoration, a change of settings, a heal or a restart; dead controllers from -30 to +15% load; clocks
1 s and 37 s off on each role, with and without a restart; 1 to 7 controllers. A mix has three episodes,
each with one to three random faults from 6 s before it to 1.5 s after. The generators are not kept.

The host's load average was 50 to 560 on 32 cores. `stalls.jsonl` separated its stalls from faults.

| finding | outcome |
| --- | --- |
| With no controller, substations that restarted on a clock 37 s off never tripped, and on a slow clock were never flagged degraded. | Fixed: detectors answer time requests. Kept as `degraded/wrong_clocks_without_controllers.toml`. |
| The default shed 0 MW while an earlier episode's feeders were open: 48.64 Hz. | Fixed: the default counts standing contingencies. |
| Detectors cut off across a restoration shed 1,120 MW for an entry of 581 MW. | Fixed: substations correct the record. |
| Neither large public case armed. Their tables had grown to 21 MB of JSON, and the runner waited for the latest one, which it never caught up with. | Fixed in the runner. No test runs those cases, so only this check saw it. |
| A client that reconnected to a controller restarted 0.23 s before an event got none of its reports. | Fixed: the stream replays recent events. |
| Mixed versions at 4 substations, at rated size with every path at 80 ms and events 0.7 ms before and 1.5 ms after a switch. The emulator was up to 16 ms late. | The order of reading is inferred, not observed. A substation now reads both planes before it acts on a notice whose hold has ended. |
| All controllers restart on a clock 37 s fast, and an event comes while the field is following them: missed trips, 48.6 to 48.7 Hz, in two runs of three. | **Open.** |
| The same element trips twice with its feeders still open, on the default: 48.63 Hz. | **Open.** |
| A load step of 8% or more, 1 s before the event, moves the shed by as much. | **Open**; the table cannot be replaced that fast. |
| A short run with a saturated 0.5 Mbit/s link exits with status 3, because 12% of its telemetry is still in the link's queue at the end. | **Open**, in the test bed. |

The mixes had no violation outside stalls of 1 to 3.6 s, which failed five of them with status 3.
The faults came from the directed cases, which pair a fault with the loss of the mechanism that
corrects it: a wrong clock with no controller, or the default after an earlier shed.

Wrong guesses:

- I expected a cascade of ten events 1 s apart to need no default trip. No table can cover all of its
  events until they stop, so it outlives its version, as designed.
- A make-up that came 3.3 s late looked like a fault of the controller. All five had raised
  `disk_failure`: the host's disk had stalled, which the probe does not see.
- I suspected the deferred signature check for the mixed versions. It refuses to defer a notice whose
  pin differs from a known event's.

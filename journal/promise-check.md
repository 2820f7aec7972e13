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

## Review of relaxed checks

Several checks had been relaxed by the author of the code that they judge. Each was read again. For the
simulator's, a scratch build ran the stricter form beside the relaxed one on 1,200 new seeds, which
shows what a relaxation hides instead of arguing about it.

| relaxation | verdict |
| --- | --- |
| `power_loss` could keep unsynced writes. | Reverted: a run that keeps them hides a missing sync. Tearing is the key `torn_writes`. |
| A stall of 250 ms turned violations of P5, P8 and `[expect]` into exit status 3. | Reverted. One stalled core anywhere in a run excused an impossible `min_largest_event_trips`. A stall 4 s before an event also excused a missing trip; it now counts for twice its length. |
| One such stall skipped all of a cluster test's own checks: 25 tests in one run. | Every check now runs. Only a check that depends on timing, and has failed, is reported as skipped. |
| P7 accepted a trip in the history if the feeder opened in any later episode. | Narrowed in both checkers. The audit had the same gap as the second checker. |
| The simulator's reclose rule skipped loss storms, partitions and late closes with no alarm. | Reverted. The strict form passed 16,975 of 16,975 cases, so the skips bought nothing and cost 60 to 70% of the coverage. |
| Its rule for `table_outdated` skipped any controller that got its table late. | Narrowed to a recent start or a disk fault. |
| A reclose may be 1 ms early, or 81 ms on an inexact clock. | Kept: a round trip cannot show less, and a second operation is still a violation. |
| An episode with an unreported trip is not judged for security. | Kept, with a new rule that `detector_site_lost` was raised. |
| Other random draws in the triple search's test. | Kept: it still demands equality with an enumeration that has over 20 cases of each kind. |
| A drift test allowed 20% of cases to be alarmed instead of 10%. | Reverted. |

The same build judged the episodes that the security rule skips as "not foreseen by the table". Of 504
with no alarm and no change in the last 0.8 s, 28 were insecure. In the three that I read, the
controllers had been down across an element's return or a load step.

One check was widened: under-frequency trips now count towards the lower bound of P5. Without that,
the audit demanded a make-up for load that was already cut.

## Third pass: combinations of the interface's keys

145 new scenarios ran, many again after the fixes: 48 directed ones, mostly on 60 substations; 79 seeded
mixes of four to six faults around two episodes, half of them as an unprivileged user; 10 at rated size,
with both large public cases; and 8 that isolated a finding. Both checkers read each run. 24 invalid files
and arguments all gave exit status 2. The host's load average was up to 190.

| finding | cause | outcome |
| --- | --- | --- |
| With jammed breakers, partitioned targets and a lost leader, the partitioned targets got no make-up: 1,657 of 1,788 MW. Each pair of the faults that I tried was within 1%. | A jammed replacement blocked the infeed's measurement, and a jammed target's closed position counted as a reclose. | Fixed. |
| After a partition healed, make-up shed 418 MW on top of 1,139 MW of under-frequency trips, for an entry of 1,100 MW. | Make-up did not count them. | Fixed: 1,225 MW in all. |
| With skewed telemetry at rated size, make-up came in eight instalments over 4 s. With four more faults it reached 2,347 of 2,673 MW, and 48.78 Hz. | With one sample a second, each small order voided the flows before the other areas had been measured. | Fixed: 2,649 of 2,679 MW, and 49.13 Hz. |
| A `restore` 10 ms after a trip failed P8 with 48.78 Hz. The frequency never fell below 50 Hz. | The test bed closed its record in mid-shed, and predicted the nadir of that state. | Fixed. |
| Half of the substations and one side of the detectors were cut off across a restoration. They shed the default for the old episode's three events, 266 MW more than the entry. | Nothing on their side could know of the restoration. | A stated limit. The audit fails such a run. |
| A detector exited with status 0 in mid-run, once. | Not found. That status means a termination signal, and other jobs shared the host. | Not seen again. |

The audit passed the first and third of these, because `shed_incomplete` was raised. Only the second
checker, which has no such exception, showed them. An alarm is a weak excuse where the evidence for a
make-up exists.

Wrong guesses:

- I blamed the missing make-up on the infeed's uncertainty, which grows with the time since its baseline.
- The same two scenarios twice met stalls of 0.95 s on every core, which suggested a busy loop at
  real-time priority. A third run of one had none. That does not settle it: both series began in a run
  of an imported grid, and such stalls later came about 1 s after the end of both large cases' runs,
  where one made a neighbouring cluster's trips late. The cause is not known.

## Earlier campaigns

| commit | campaign | result |
| --- | --- | --- |
| 9cfdd76 | `rated` | 5 of 5 passed. |
| 9aafa76 | `faults` | No violation in 1,040 events. One run exited with 1, because the runner took a detector that it had killed for a crash. |
| 7390904 | `triples` | 4 of 7 passed. One had reports at 158 ms; two had a needless make-up after the host starved the feeder processes. |
| 2953dc2 to 244af86 | `shipped` | 46 of 50 passed, at a load average of 50 to 260. Two had reports at 153 and 155 ms, one had late unicast trips, and one a needless make-up after a stall of 0.9 s. |
| bf601f0 | `faults`, `triples` | 13 of 13 and 7 of 7 passed, from seed 15001, beside builds and other clusters. |

## Fourth pass: storms, relays and operator answers

26 new scenarios ran on real processes, on 60 to 300 substations: storms of up to 30 events, cascades,
maintenance, each relay failure and trip mode, closing by hand, controller, disk and clock faults, and
`max_delay_ms = 15`. Each was judged from its ground truth and by both checkers. Four standing clusters
recorded API and `rasctl` calls under faults. Rated load, imported grids, the console and IEC 104 were not run.

Every record had its documented fields and consistent event IDs. Nothing tripped without a loss. The highest
frequency was 51.35 Hz, and the slowest trip took 98.8 ms. Six manual sheds matched the breakers under jams,
partitions and slow disks. 1,934 unlabelled reads and 35 writes under nine controller faults had no stale
read, and no lost or repeated write.

| finding | outcome when this pass ended |
| --- | --- |
| Without a quorum, the status showed 0 shed feeders while 50 were open. | Fixed: it adds the confirmed trips of events that no table covers. |
| The second checker failed most storms that changed version. | Fixed: what the new version adds for carried events is a target. |
| Five losses 0.9 s apart with 30% of the substations paused: the second episode shed 488 MW for 397. The audit passed it. | After other changes, 108 MW for 80. **Open.** |
| Half of the targets were cut off for 0.7 s after a triple. 177 MW of make-up followed 963 MW of under-frequency trips, 12% over the entry. | One run of two. **Open.** |
| A normal trip and restoration raise `table_outdated`, and once a critical `shortfall` of 0.1 MW. | **Open.** |
| The summary's latencies omit default trips. | Fixed. |
| Storms of 20 and 30 random losses ended at 115% and 122% loading: one at 51.27 Hz, one at 50.08 Hz with no controller. | Withheld relief needs a frequency margin and a leader. |
| The second checker rejects the order of simultaneous losses, and counts deferred relief as excess. | **Open**, in that checker. |

Checks that are weaker than those they replaced, or wider than the ground truth:

- The tests that ran 100 broad and 25 focused seeds were removed. Of seeds 1 to 25, one broad and six focused
  ones failed, with four violations of P9, at 52.4 to 54.1 Hz. Two of those remain: focused 12 and 16.
- The audit applied no deadline to trips of the local default. That rule has since been added.
- An alarmed case excuses a low frequency as well as an overload. Eight losses with 20% of the breakers jammed
  reached 48.36 Hz under that excuse. Four or more losses excuse an overload of any size and duration.
- The oracle's test of the shed's size lost its 95th percentile, and its lower bound fell from 0.98 to 0.8. Its
  upper bound fell from 1.10 to 1.05.

Wrong guess: my first fix of the second checker hid the excess make-up above. It took the open feeders at the
carried event's time, not at the episode's own first event.

## Fifth pass: rated size, after the rolling tables and the closed loop

Fifteen new scenarios are in `tests/promises/scenarios/`. `run_scenarios.py` plays them and prints each physical outcome with both verdicts.

| promise | scenarios that stress it |
| --- | --- |
| One version, and the deadline (P1 to P3) | Simultaneous losses at a switch on 80 ms paths; wrong clocks; one detector side on one plane. |
| One shed for one loss, and none without one (P4, P8) | Failed relays, breaker tests, failed recloses, replays, a flapping interconnector. |
| The amount and the frequency (P5, P9) | Storms with jammed breakers, paused substations, new settings and two failovers; load steps. |
| Tables flow, and the default covers their absence (P6) | A centre restarts with a controller down; degraded zones; a cascade into the default and back. |
| The history (P7) | Rolling replacement on empty disks; a loss during a restoration. |

The first run, in virtual time, found three faults, and the audit of that day saw only the first. All are fixed.

| scenario | fault |
| --- | --- |
| `storm_with_new_settings` | With no fault, make-up took three losses to 376 MW, for a combined entry of 271. |
| `storm_with_jammed_breakers` | 50 MW of make-up, although the open losses had their entry already. |
| `cascade_into_the_default` | The history gave one event 16 feeders of an earlier one. On real processes it was 70. |

Three scenarios then ran on real processes at rated size, on a busy host. The audit passed them, and the slowest trip took 91 ms. The second
checker reported two results. With jammed breakers, eight losses left a branch at up to 100.4% for 4 s; it was alarmed, and a make-up relieved it. A
controller that had restarted 0.5 s before made one report after 153 ms.

Three further runs of all fifteen, in virtual time on new seeds, passed the audit: 49.03 to 50.64 Hz, no overload at the end of an episode, and no trip after 89 ms. One of them
showed a cost that breaks no promise. After two losses of 75 MW, at 49.97 Hz, the next table withdrew all 631 MW of headroom, and the storm shed that much more.

### Review of the second checker's handover

It had taken every feeder of the previous version's entry out of the next episode, with its MW. A loss whose share fell on those feeders
could then shed nothing and pass. The MW are now due. In return it accepts four things that the promises allow: another order within the relays' 10 ms,
deferred relief, `alternative_versions`, and a top-up that opens only the missing MW. It compares the summary's latency only in
runs with no handover, no default and no reordering.

### Where the records differ from a literal reading

- A carried event is in two lines of `episodes.jsonl`. Its feeders on the second version were not due at its own detection.
- Simultaneous losses are in the order of their votes, which can differ from `detections.jsonl`.
- An episode on version 0 has an estimated entry, since each substation chooses by its own measurements.

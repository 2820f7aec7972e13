# One checker that judges by outcome

This replaces the designs of [audit.md](audit.md) and of the checkers in
[deterministic-simulation.md](deterministic-simulation.md).

## Problem

Two C++ checkers copied the product's rules (corrections, exclusions, the fallback to the default) and took its
alarms as excuses. They passed a shed 52% too large, a run that reached 60 Hz and a zone left unprotected.
"Five failures in a million" counted disagreements with a copy of the product, not failures to protect.

## Decisions

**One record format.** The simulator now emits the JSON records of the test bed, and one reader parses both. A
typed in-memory trace would have been faster, but would have needed a second writer before the Python checker
or the HTML report could read a simulated run.

**The simulator only plays scenarios.** A seed becomes TOML text. That replaced the fault injector, gave directed
tests and rated-size runs in virtual time (23 to 36 s of CPU each), and lets a failing seed run on real processes.
The price: the generator cannot react to the run, so it waits a fixed time after a restoration, and `heal` ends
all partitions, so it applies the others again. The fault that dropped only table fragments is gone.

**Which losses are open against a table?**

| option | problem |
| --- | --- |
| The history's episodes | The product's own grouping: a wrong one cannot fail. |
| The coverage rule | A copy of the product. It changed while this was written. |
| **The table's snapshot and topology; in between, the best fit to the commands** | Chosen. It judged the old protocol's records and the new one's unchanged. |

**Packet loss.** A Poisson estimate excused misses without evidence. The emulator now records the dropped copies.
The old objection, that a detector which sent one copy would be excused, is met by requiring two.

**A table's alarm.** "The operator was told" is part of P8, but the old table alarmed every zone that it could not
hear, and so excused its own gap. The alarm no longer counts if the event reached a substation of that zone which
the table left out. A counterfactual power flow would be exact; it was not built.

**Host stalls.** The probes ran at ordinary priority, so the run's own load made its excuse. They now run above
every thread of the run, and only the late node's core counts.

## What became of each exemption

| exemption | now |
| --- | --- |
| The product's corrections, fallback and `open_since` | Gone. |
| No bound on a shed from the default | P9, and the flag at that substation. |
| One degraded substation switched off P5 | P5 holds for the others. |
| Late double sheds and exclusions changed the allowance | Gone. |
| Any earlier command counted | Only since the breaker last closed. |
| One lost copy, or a Poisson estimate | Every timely copy, at least two, on record. |
| A node that kept a wrong clock was skipped | A clock excuses only the choice of version. |
| An event that no detector sent was never judged | Every physical loss is. |
| Security only if the shed went as planned | Always; the excuses are counted. |
| One substation's record excused every controller | Only what reached that controller counts. |
| A make-up needed all controllers healthy | A majority. |
| Any partition or skew waived P1, then P5 | Only at a node concerned, and each trip must be in its own version's entry. |
| A later `shed_incomplete` excused a shortfall | It is required, and excuses nothing. |
| Stalls of any core; one late datagram | The node's own core, taken from outside. |

## The released behaviour under the new checker

Records of the first release, on real processes. The old audit passed all but `slow_clock`, which it blamed on the host.

| case | violation |
| --- | --- |
| Five events 2 s apart | P6: 2,272 default commands at unflagged substations |
| Forty events | P9: 60.35 Hz; P6 |
| A zone without telemetry | P8: 115.4% |
| Clocks 25 ms slow | P2: 118 trips at 108 ms |
| A restoration on slow disks | P8: 27 armed feeders were open |
| A make-up after under-frequency | P5: 6,331 MW for an entry of 5,520 |

## The open seeds of the old simulator

Read from their logs. Each cause is a file in `tests/deterministic/scenarios/`.

| seed | cause | scenario |
| --- | --- | --- |
| 60140494 | The scheme adopted the time of controllers that restarted 37 s slow, so a 40 s old table was fresh. | `controllers_restart_slow_with_the_field_down` |
| 60241598 | Restarted detectors forgot the standing losses that the default needed. | `default_after_detectors_restart_with_feeders_open` |
| 20082450 | Under heavy loss a make-up took two rounds. | `makeup_under_heavy_loss` |
| 30221184 | The history kept a stale detector's version, whose entry was empty. | `stale_detector_with_most_nodes_down` |
| 60070748 | Resumed detectors joined a live loss to an expired one. One controller raised the alarm, for 50 ms. | `paused_detectors_report_an_expired_loss` |
| 60370503 | A make-up for one episode was in flight when the leader paused and the next episode armed the same substation. | `loss_during_the_makeup_of_another` |
| 60390313 | Full disks kept an episode open for 12 s, and it continued on the default with no alarm. | `losses_outlast_the_table_on_full_disks` |
| 731911590 | After an outage of the controllers, losses 2 s apart used a table, the default and another table. | `storm_across_a_controller_outage` |
| 731982769 | A stale site linked two episodes and died. Checker and history grouped them differently. | `stale_site_overlaps_a_current_one` |
| 731923326 | The detectors were cut off, and the losses that they reported later raised no alarm. | `loss_is_reported_after_a_partition` |
| 731944310 | A loss within the headroom shed nothing. The pair's entry came 1 s later, too late for the nadir. | `loss_while_the_frequency_falls` |
| 731991914 | A loss came 10 ms before a reclose, and the next table took its targets as open. | `loss_just_before_a_reclose` |
| 732023421 | The elements returned and tripped again with no leader, which opened the replaced targets too. | `second_loss_after_a_makeup` |

## Wrong guesses

- I let a make-up ignore the under-frequency trips of its last 500 ms, as unknowable. That passed the very case
  that it was written for: both came within 100 ms, after the frequency had fallen for 3 s.
- I took event IDs for ground truth. The scheme numbers its events, two detectors can number one loss differently,
  and a number can recur. A record now belongs to a loss by its contingency and time.
- The storm budget depends on the order of the losses, and a substation can hear the second first. That made false
  "not selected" verdicts in 10 of 120 runs.
- The simulator's own ending restarted 48 dead substations at 47.5 Hz. All their stages fired, to 54.4 Hz.
- The simulated transducers sent the frequency four times a second, so the stages overshot to 51.9 Hz. At the test
  bed's 25 a second they do not.
- I blamed false events on overlapping test steps. They were a real fault of the detector.

## The rules as first written

### Targets

The trip commands show which version a loss was shed on. The losses since that version's snapshot are
*open* against it. A loss's *targets* are the feeders that it adds to the entry of the open losses. A
target is *certain* if the loss alone selects it in every fresh version: a substation then needs neither
the table nor the other events to open it.

The local default has no targets. It is judged by the `degraded` flag, the deadline of what it opens, the frequency and the loading.

### Rules

A *delivery fault* is one of these facts:

- Every detector that can see the loss was down, or had started in the last 2.5 s.
- The node was down, or had started in the last second.
- Every path to it was partitioned, or slower than the deadline.
- `drops.jsonl` shows that every timely copy was dropped, and that there were at least two.

| rule | what must hold | excused by |
| --- | --- | --- |
| P1 committed version | A version has one content, which a majority stored before any trip used it. | |
| P1 one version, shared episode | Losses within 200 ms share a version and an episode. A storm may move to a version that was computed after it began. | A delivery fault, or a clock over 1 ms off, at a node concerned |
| P1 recorded entry | The history's entries are the rule's. | |
| P2 trip deadline | Each closed target is commanded within 100 ms. | A delivery fault, or the `degraded` flag. Unless the target is certain: a missed overlapping event; no way to the table (cut off, 10% loss or no quorum in the last 2.5 s); another version on a wrong clock. A clock excuses no late trip. |
| P3 first report, final report | Each controller reports each target within 150 ms, and conclusively within 1 s. | The same, at the controller |
| P3 true report | A feeder that is reported `tripped` was open. | |
| P4 single operation, one event | For one loss a breaker opens once, gets no command after a reclose, and the history has one event. | |
| P5 upper bound | Table and make-up trips exceed the entry by at most 5% or one feeder. A make-up counts the under-frequency trips. | A load step after the snapshot; an excused mix of versions; a branch that the under-frequency trips left overloaded |
| P5 lower bound | All trips together fall short by no more, degraded substations aside. | No quorum; the controllers could not hear the event or the targets; no spare feeder; a restoration within 3 s |
| P6 table life, flagged default | No trip uses a table over 10 s old. Only a flagged substation uses the default. | |
| P6 degraded flag | A substation with no fresh table is flagged, and one within reach of fresh tables is not. | |
| P6 tables flow | A quorum commits a table within 8 s. | A restart that must wait for absent controllers |
| P7 acknowledged item, true history | The final history has all that was acknowledged, and no trip that did not happen. | |
| P7 complete history, P8 detected loss | It has every trip and every loss. | The node that knew stopped before it could reach a quorum |
| P8 real cause, selected feeder | A trip follows a loss within 1 s and is in its version's entry, or follows a real under-frequency. | Withheld relief, at a substation that cannot have known the other events or their order |
| P8 needed make-up | A make-up follows a missed target, a fall of the load or an overload. | |
| P8 closed targets | No table arms a feeder that was open at its snapshot. | The controllers could not hear the substation |
| P8 secure grid | 3 s after the last loss no branch is over its rating, and the nadir is above the first stage. | See below |
| P9 over-frequency | The frequency stays at or under nominal + 3%. | |
| P9 withheld relief | It is alarmed within 1 s, and shed once the frequency is under nominal + 1%. | |
| the four `alarm` rules | Controllers that can know it raise `mixed_versions` and `shed_incomplete`, and before the loss `detector_site_lost` and `table_outdated`. | |
| `expect`, `run` | The scenario's `[expect]` table holds, and the records are complete. | |

A scenario that changes the deadline or the table life is judged by its own values.

#### An insecure grid

| excuse | evidence |
| --- | --- |
| The table said so | It had alarmed the case, or each overloaded branch with a limit that held, or its storm budget withheld relief, or four losses left a branch overloaded. An alarm does not count if the table left out a substation of that zone which the event reached. |
| A target could not open | A delivery fault at a target or a degraded substation, or a jammed breaker. P5 still requires the make-up. |
| The grid had changed | A load step or switching after the snapshot. It came in the last 5 s, or `table_outdated` was on at the loss, or no table could reach the detectors. |
| The default does not cover the case | Substations were flagged, and feeders were open already, or a branch was overloaded after two losses, or there were more than three. |

### Host stalls

A missed deadline gives exit status 3 instead of 1 only if something outside the run took
the processor of the late node or of its detectors, for as long as the result was late. Every violation of
the run must be of that kind. A missing result needs a stall of 250 ms.

A thread sleeps on each core, at a real-time priority above all of the run's, and `stalls.jsonl` lists its
late wake-ups. Where that priority is refused, stalls count only if other processes used more processor
time than the run did.

## The first results

On 200 new seeds (3,256 episodes) midway through the protocol's rewrite, 34 runs had a violation. Sixteen were
over-frequency, mostly from under-frequency stages that overshoot after a lost shed, or from a table older than a
restoration. Some others were faults of the checker: recurring event numbers, and the order of simultaneous losses.

Thirteen planted bugs were run on 48 focused seeds, and eight were caught. `no_bitmap`, `no_persisted_counts`,
`later_report_wins`, `reclose_while_earlier_tables_are_used` and `no_substitute_table` were not. They need more
seeds or directed scenarios; a checker of outcomes also cannot see a bug that another mechanism masks.

## Making the checker exact

The first large sweep failed 12.9% of 14,400 runs. Each sampled failure was replayed and read from its records, by
someone who changed no product code. A claim against the audit was accepted only for a bug, or where the records show that no
design could have done better.

### False violations

| symptom | cause | now |
| --- | --- | --- |
| Trips on two versions many seconds apart; lost acknowledgements | An event number recurred, and its records went to the older loss. | The simulator records every ID of a loss. The history is matched by time first. |
| Feeders "not selected" | No command names a loss with an empty entry, so it was left out of the next entry. | Any report makes a loss open. |
| Targets "never commanded" in a storm | The audit required the feeders that a new version prefers for earlier losses. That was a copy of the product's rule, and the rule shed twice. | The MW are due, not those feeders. |
| The same, after simultaneous losses | The storm budget depends on the order, for the balance too. | The history's order counts within the relays' 10 ms. What another order selects is a counted exception. |
| A wrong set of open losses | The best fit took a trip that named the second of two overlapping losses as a mismatch. | Overlapping losses are part of the fit. |
| A feeder "falsely reported" open | A close by hand came between a command and the breaker's movement. | The simulator records when it moved. |
| A needless make-up | It was compared with a whole storm's MW. | Each is judged with its own open losses. |

### New excuses

| excuse | why no design avoids it | evidence |
| --- | --- | --- |
| Two detectors held different tables | Either report must suffice, so nodes that hear only one cannot agree. | All timely copies of one detector were dropped or cut off, and a detector can have missed a table. |
| A version expired between two losses | P6 forbids what P1 requires. | The times. `mixed_versions` is still required. |
| No table and no list of targets | A list in every copy would fill a 2 Mbit/s link. | All timely copies with a list were dropped. |
| No round trip since the start | The node cannot tell an event from a replay. | No two-way path to any controller or detector. |
| A start on a wrong clock | Its correction looks like a new fault. | The steps. It excuses only the version. |
| Dispatch followed a restoration | The table cannot know which supplies take the load. | The table was computed for the reclose, and the element carried over 5% more or less. |
| A load step before the targets' next scan | A step just after the trips gives the same telemetry. | The times, and only up to the load's error. |
| Unequal delays | They look exactly like a slow clock, and the deadline comes first. | A substation's or detector's delays to and from the controllers allow an error above the 20 ms of slack. |
| A change that nobody heard | No telemetry showed it. | The substation was cut off from the switching until the snapshot. |
| An event for an unloaded element | The relays' last scan still showed power. | It opened within 1 s of another loss. If it is reported, it is judged as a loss. |
| Default shares that do not add up | An order of priority needs a common count, which no table supplied. | A flagged substation missed an earlier event, or the settings changed, since the last tables. |
| A high frequency at the make-up | P9 outranks P5. | Above nominal after 1 s, and above nominal + 1% after 3 s. |

### Tightenings, and what each exposed

| change | fault found |
| --- | --- |
| A target that an older version had opened still owes its MW. | 11 MW shed for a loss of 186 MW, and 46.4 Hz, when the feeder order changed at a handover. |
| A make-up may not take the open losses above their combined entry. | 376 MW for an entry of 271 at rated size, with no fault. The storm's total had hidden it. |
| An over-frequency reclose is a failure of the shed. | A handover opened a second set of feeders for the same loss. |
| A reclose needs a restoration that follows its loss. | An old request reclosed the feeders of a new loss, once at 48.1 Hz. |
| A feeder in the history must have opened during the episode. | After a restart, 70 feeders of an earlier event were added to the next. |
| The history's version and power must be true. | A version that no trip used; 68 MW reported for a loss of 219. |
| The scheme's own restoration is no change of the grid. | A planted bug that had passed. |

Also: an alarm excuses a low frequency only if the table stated a deficit,
a loss that a table has since measured excuses nothing, a node that stops much later excuses no gap in the history,
and an overload after more losses than a table verifies must be alarmed.

### Wrong guesses

- My first fix of the handover dropped the feeders and their MW together. It passed the 46.4 Hz run, which I saw only because
  I read the outcome of a run that had begun to pass.
- I excused any miss in an overlap under heavy loss if the detectors could lack the table. Two older tests failed: it
  excused a trip that never came. It now covers only a late one.
- I first excused the delays that look like a fast clock, not a slow one. The seed that the excuse was written for still failed.
- I let the lack of a quorum excuse an armed feeder that was open. Slow disks count as no quorum, so the first release's
  restoration on slow disks passed. Auditing its six records again showed that; do so after every new excuse.

### Still wider than the ground truth

- One excuse for one loss covers the whole outcome. Only a counterfactual power flow could show that the missed MW explain it.
- That a node lacked a table is inferred from partitions and from a loss of 10% or more. No record shows which tables it held.
- The size of an overload is not bounded once it is alarmed or unverified.

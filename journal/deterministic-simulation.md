# The deterministic simulator

## Problem

A real cluster plays one episode in several seconds, so a fault that needs three coincidences never
shows. The goal was a million episodes of the production state machines, with a checker for each
promise that neither raises false alarms nor goes blind whenever a fault is active.

## When a promise applies

| option | outcome |
| --- | --- |
| Check only episodes with no fault nearby | Simple, but it skips exactly the cases of interest. Not built. |
| Ask each node what it knew | A node that wrongly drops a message excuses itself. Not built. |
| **Record each delivery and loss at the node's edge** | Chosen. A substation is held to P2 if the copies reached it, whatever else was failing. A separate rule fails if nothing arrived and nothing was lost. |

With this, the deadline rule applies to 96% of all pairs of event and substation, and the
one-version rule to 93% of table trips. The summary prints the skipped share, and the quick test
fails if a rule skips over 80%.

## Product faults that it found

The first 5,000 seeds showed these.

| fault | cause | fix |
| --- | --- | --- |
| A controller crashes | With every substation silent, rounding read the first of no bus groups. | Test the gap directly. |
| Restored feeders trip again | A detector that missed a push pinned the older table, which won, and joined its event to the restored episode. | The newer pin wins (`episodes.md`). |
| Two versions in one episode, with no partition | The controllers lost an event in a power loss. One detector remembered it and its restarted partner did not. Neither copy was held. | A copy that reopens an episode is held, and loses to the other. |
| Over-shed after a make-up | A substation came back and opened its replaced targets at the episode's next event. | The controllers send it the exclusion. |
| Over-shed after a second make-up | An excluded feeder that had opened after all was replaced again. | Count it as shed. |
| Make-up for feeders that had opened | The infeed baseline predated a reclose, or a lost unit in the silent area had returned. | No infeed evidence in either case. |
| A closed feeder reported as tripped | The outcome came from an earlier event, before a reclose. | Ignore the outcomes of events over 600 ms earlier. Two attempts to tell from telemetry whether a reclose had happened each failed on a later seed. |
| Reports for the wrong targets | A leader's committed record overwrote a follower's better copy. | Merge them. |
| An under-frequency trip after the frequency had recovered | The sample had waited through a pause. | Ignore samples over 250 ms old. |

The next 120,000 seeds showed these, most of them once or twice.

| fault | cause | fix |
| --- | --- | --- |
| No leader is ever elected | News of a term overtook its candidate (`consensus.md`). | Wait for the candidate. |
| Targets never reported | Degraded substations act on the first copy of an event, and their confirmations outvoted its real pin. | A version 0 claim does not replace a real pin. |
| A right clock is moved, and holds are then skipped | One wrong controller and one wide interval formed a majority of three. | Move only when a majority contradicts the clock. |
| An event is misdated across a table switch | The detector compared it with a time from before its clock's correction. | Ignore that time. |
| A late trip from a bitmap | The substation dropped the bitmap of a version that won afterwards, in two places. | Keep bitmaps by version. |
| An exclusion is ignored | The journal already covered its event, or a repeated make-up order followed a restart. | Exclusions bypass the first, and override the second. |
| A substation stays degraded | It abandoned a table between two fragments. | Progress resets the retry count. |
| Make-up for feeders that had opened | Units that returned from an earlier outage distorted the estimate of pick-up. | Leave them out. |

A run of a million episodes then showed one more, twice: a substation obeyed a restoration as soon as
a covering table arrived, before it was active. After that fix the same 72,000 seeds were clean.
**72,000 new seeds were not: six runs failed.** The clean million
therefore partly measures the fixes made for those very seeds; the honest rate was about 6 violations
in a million hostile episodes.

A change to the product shifts the course of every seed, so a seed that passes afterwards proves
little. The evidence for each fix is its trace, and the next large run.

For the replaced targets, the cheaper fix was to let an event open only the feeders that it adds to
the entry. That was rejected: with the controllers down nothing makes up the earlier event, and the
later one would then be under-shed as well.

## A better search

At one failure in 12,000 seeds, each fix cost a million episodes to find and another to confirm. The
failures needed several faults at once, timed by one event, and a run that draws each fault
independently rarely gets even one try at a given combination.

The `focused` mix draws two to six *patterns* for each seed: a kind, the nodes (such as the event's own
detectors) and a timing (such as ending just before the event). It repeats them around most of the 16
bursts. On the same code it failed 12 of 9,500 seeds, against 6 of 72,000: 15 times as often.

| found by the focused mix | fix |
| --- | --- |
| Four ways for an event with no hold to lose its version | `episodes.md` |
| A stale detector joins an episode that the substations have erased, so they shed for fewer events than it does | Keep events for 10 minutes, not 12 s. |
| A substation restarts on a slow clock, obeys a replayed close order, and trips again for the replayed event | A reclose needs a confirmed time. |
| The same, with a real close order from a leader that had missed the event | On an unconfirmed time, refuse events from before the last restoration. |
| A substation on an estimated time recloses 2 ms before the activation | It waits 85 ms more. |
| A recovering controller reports from the bitmap of a copy that lost on `open_since` | Compare both fields. |
| An event that is reported 8 s late joins a restored episode, because the restoration's table has been dropped | Keep the last eight restorations. |

It also caught two of my own fixes making things worse (`episodes.md`), which the broad mix showed at
about half the rate. Both had passed several hundred seeds.

Two findings changed the simulator and not the product:

- A false contact on an element with no flow, sent to a detector that has just started and has no
  covering table, is the very message that a real trip sends. Waiting for a closed sample would miss
  real trips for up to a second after a start. The fault is no longer drawn in that second.
- The deadline rule took a partner's late repeat of the winning pin as proof that a bitmap was due. It
  now needs the detector that stamped the pin to run for 20 ms, unless the pin is unsettled. The case
  that it no longer flags (that detector dies within 1 ms, and its partner and the substation have both
  just restarted) tripped at 165 ms, and is a stated limit.

## Two more millions

Each used new seeds, half of each mix, on code that had just gained load steps, armed restorations and
stricter checkers.

| commit | episodes | failed runs |
| --- | --- | --- |
| 9f63041 | 1,034,526 | 4 |
| 91cd61a | 1,071,736 | 3 |

| finding | outcome |
| --- | --- |
| A unit lost at a silent substation left the headroom in the next table: 48.58 Hz. | The relay dates the loss too. |
| A load step reached the ties' samples before the feeders', and a shed area looked connected. | A shed that the infeed has shown stands until a switching. |
| Two trips that no detector reported passed for the planned state. | A checker error. |
| A dead substation's targets passed for reclosed feeders. | A checker error. |
| A substation that was killed before its journal obeyed a replayed close order. | No reclose in the first 2 s. The earlier fix, a confirmed time, had covered only a slow clock. |
| 48.77 and 48.79 Hz after held triples. | Arming assumed 120 ms from event to shed. See below. |

A clean million was not reached. Each run found faults that the one before had not, so the rate of about
three in a million is an estimate of what remains, and not a list of it.

The planted bug that settles a disputed table was dropped, because 800 focused seeds, and a longer run that timed out, did not
find it. Before restorations were armed, the real fault had shown at seed 221.

## Three frequency seeds with three causes

| seed | guess | cause |
| --- | --- | --- |
| broad 4150107, 48.77 Hz | The 120 ms. | Right. It passes with 150 ms: the deadline and a three-cycle breaker. Focused 4031094 no longer replayed. |
| focused 2032273, 48.80 Hz | The same. | Wrong: it still failed at 150 ms. Printing the table's own prediction showed the right loss, shed and drop, from the wrong start. The snapshot came 2.6 s after an earlier loss, with the frequency still falling, and the triple came at 49.23 Hz. For 5 s after a loss the proof now starts 0.1 Hz below the security limit. |
| broad 7005307, 45.52 Hz | A serious arming fault, from its size. | A checker error. Every substation and both detectors of a site were dead, and that site's unit tripped 37 ms after the episode's last event. The rule skipped unreported trips only up to the last event, but measured 160 ms later. A new rule requires `detector_site_lost` instead. |

## Rules for the alarms and the make-up

The rule for unreachable targets first applied to 1 case in 154, and did not catch the regression that
it was written for. Two changes to the simulator were needed, and none to the rule's bound:

| change | cases checked | regression caught |
| --- | --- | --- |
| A tenth of the runs only kill substations just before events. | 46 in 2,000 broad runs | 0 |
| Substations publish at different phases. | 47 in 300 such runs | 3 |

All substations had published at one instant, so the leader never saw a half-measured grid, which is
where the fault lay. A rule that passes says little until a planted bug has failed it.

An exploratory run of 1,043,362 episodes then failed 125 of 72,600 runs. Smaller runs before it gave the
first three rows.

| finding | outcome |
| --- | --- |
| A replayed heartbeat cleared `detector_site_lost`. | A heartbeat counts for at most 1 s after it was sent. |
| A substation learned of an earlier event from an exclusion, and did not extend a live entry. | It evaluates after every order. |
| A missed target that a later event opened was recorded as tripped for the first, and its alarm cleared. | No trip is inferred for a target that was seen closed. |
| A line's shed was credited to a loss of supply 8 s later, after the line had returned: 11 runs, to 47.6 Hz. | The entry rule changed (`entry-rule.md`). |
| A table that arrived on a fast clock seemed to be from the future, and corrected no stale pin. | Receipt times are limited when the time moves back. |
| Replayed telemetry made a dead substation look alive, so it got no make-up, or was chosen for one. | Only a newer sample counts. |
| One field node vouched for the controllers' wrong clock. | `time-source.md` |
| An infeed make-up for targets that had opened, and two tables that missed a late reclose. | A balance is doubted after a load step, and the next table keeps its predecessor's recloses. |
| About 85 runs had no make-up, or a late one. | The rule assumed too little. Mostly every generator that picks up a loss was at the dead substation, so the balance had two unknowns. |
| 19 runs had no alarm. | The rule assumed too little. The trip's record had died with its substation, or the event was committed many seconds late. |

A further 366,161 episodes failed four runs, all in the checkers. One came from the new phases: the true
frequency was recorded at other instants than those at which substations measured it.

The last two rows narrowed new rules until they passed, so they prove only what
the manual then listed as their assumptions. Outside them, `shed_incomplete` needs a leader, and is
not raised for an episode on the local default that is committed over 10 s late.

## The last two millions

| commit | episodes | failed runs |
| --- | --- | --- |
| 204b29d | 1,076,132 | 3 |
| 3a37bc7 | 1,159,350 | 5 |

The second gave the published results. The first found these:

| finding | outcome |
| --- | --- |
| After a restart of all controllers, the leader left a feeder out of a table while a peer still ordered it closed. | A table counts every open feeder that its predecessor recloses. Why the leader no longer had it as pending was not established. |
| Lost samples dated a reclose 1.3 s late, which voided the infeed's baseline. | The product is right to refuse. The rule now allows for that, and checks 8% of its cases instead of 11%. |
| A partial verdict of the infeed was confirmed just as the full one came, so the make-up took two rounds and 2.8 s. | Left. Deferring a grown verdict did nothing, since one deferral had just been used. An unbounded wait could delay every make-up on a large grid. |

A clean million was still not reached. What changed is the kind of failure: in these 2.2 million episodes
none was a late, repeated or mixed trip, or an insecure grid within the rules' assumptions, and seven of
the eight came from rules that are new or stricter.

## Limits that it showed, which remain

- A later event can reach a returning substation before its exclusion does. Its feeders then open
  as well as their replacements.
- A leader that has missed an event can read its effect as a failed shed, and order a make-up.
- A snapshot taken within a few hundred ms of a large reclose can mix old generator readings with
  new ones. One table put a 44 MW unit at 18 MW, and the frequency fell to 47.7 Hz. It raised
  `telemetry_spike` and `flow_mismatch`, but did not alarm the case.
- A substation that starts on a clock that is seconds slow accepts a replay of an event from that
  time, until round trips correct it. Its stored counts refuse the events for which it has reclosed.

## The rate of failures does not reach zero

After the fix for a [second make-up](makeup-evidence.md#a-partial-result-names-the-wrong-feeders), another
1.09 million episodes on new seeds had five failing runs, as had the 1.16 million before them (3a37bc7,
where three were checker errors). None of the new ones is in the make-up. Three are in the two newest alarm
rules. The other two need most of the scheme to restart at once.

In broad seed 60140494 the controllers restart 37 s slow with a log whose newest table activates 28 s after
their clock. That log is evidence against the clock, and the time check does not use it. This is the next
thing to try.

## Wrong guesses, in the checkers

Each of these first looked like a product fault.

- Frequencies of 48.7 Hz with nothing shed suggested that tables credit degraded substations which
  then recover. They do not. With load still shed, the frequency model takes a lost unit's scheduled
  output and the power flow its reduced one, so the frequency rule now needs a restored grid.
- A node that starts 60 ms off was counted as corrected. Round trips cannot show that error, so it
  still waits out a hold and is late. It now counts as having a wrong clock.
- The lower bound on the shed failed when a fifth of all breakers were jammed and the zone had no
  feeder left. It now assumes spare load.
- A reclose was required to follow a covering table that had been *sent*. After a full disk, several
  versions commit at once and only the newest is pushed.

## Speed

The target was 9.6 ms of CPU time for each episode. All figures are from a saturated 32-core VM.

| change | ms for each episode |
| --- | --- |
| first version | 17 to 21 |
| reuse the zstd contexts (creating one executes CPUID, which the hypervisor traps: 11% of the profile), and deliver only the faster plane's copy of messages other than notices, in 90% of runs | 14.6 to 16 |

The two were not timed apart. The large runs took 15 ms, so the target is missed by half. What remains is flat: arming 16%, consensus 17%, allocation 17%,
and the checkers 2%. The simulator's own queue is 3%.

The last large run took 31 ms for each episode, after the product and the checkers had both grown. I did
not profile that. One step was mine: searching a node's tables for every copy of every event took about
half of a run, until records that no table can correct skipped the search.

## The first sweep with the black-box audit

### Random scenarios

A seed gives about 160 s on a generated grid of 20 substations (60 in one run of 20, the rated grid with
`--rated`), with 3 or 5 controllers. It has 16 groups of losses: singles, pairs and triples, and storms of up to
half of the elements, from microseconds to seconds apart. Most start near a table switch or push. The operator
restores the grid after most groups, through the scheme or by hand.

| part | what varies |
| --- | --- |
| network | 5 to 80 ms for each path, all 80 ms, or only the extremes; up to 20% loss, and spells of 60%; bursts, duplicates and replays |
| partitions | controllers, substations, detectors or a zone; one or both planes; one or both ways |
| processes and disks | kill, pause, power loss; disks that are slow, full, old or empty |
| clocks | steps and starts that are 2 to 80 ms, 1 s or 37 s off; the whole scheme 1 h fast; a start at the time of a past event, which is then replayed |
| equipment | every trip mode; one failed relay; breaker tests and false contacts; jammed breakers; load steps; reversed priorities |

| mix | faults |
| --- | --- |
| `broad`, the default | A random subset of the kinds, at random times and near the losses. |
| `focused` | One to six patterns, each repeated around most groups. A pattern is a kind, the nodes and a timing. |

Faults last from 20 ms to 3 minutes, and overlap. Only a minority of the controllers ever lose a disk.

An episode takes about 0.2 s of CPU time.

### Results

Seeds 7,000,000 to 7,007,199 of each mix, at commit 0256d57. None had been run before. **The violations are open.**
Most have not been diagnosed, so some may be faults of the audit or of the simulated grid.

| | `broad` | `focused` |
| --- | --- | --- |
| runs, episodes | 7,200 and 117,986 | 7,200 and 118,019 |
| runs with any violation | 823 (11.4%) | 1,038 (14.4%) |
| episodes over the frequency limit (P9) | 326 | 427 |
| episodes over, and under, the bound of P5 | 97 and 53 | 213 and 39 |
| late trips (P2), of 1.9 million | 818 | 827 |
| trips of a feeder that the entry does not select (P8) | 168 | 417 |
| trips with no real cause (P8), and repeated trips (P4) | 29 and 11 | 32 and 27 |
| acknowledged items that the history lacks (P7), of 2.1 million | 71 | 83 |
| **episodes that leave the grid insecure** | 10,299 (8.7%) | 15,249 (12.9%) |
| the table had alarmed the case or the branch | 4,596 | 5,499 |
| every detector of the element was down | 2,373 | 5,432 |
| a storm: relief was withheld, or there were over three losses | 1,569 | 1,497 |
| the grid had changed since the table | 859 | 828 |
| another fault of a node, path or breaker | 846 | 1,887 |
| no excuse: a violation | 56 | 106 |

The median over-frequency violation is 52.2 Hz, and 165 are above 55 Hz. The worst, focused 7001592, reads 122 Hz,
far outside the model's range. Three in five follow an outdated table. The known causes:

- A unit trips while it carries far less than its table assumed. The simulated restoration can even drive a unit's output
  below zero.
- A detector has no table, and both live and degraded substations shed for the whole loss.
- Under-frequency stages overshoot on a small grid.

| other fault | seed |
| --- | --- |
| An event from the future is replayed after all clocks were set back, and trips. | focused 324 |
| A feeder is commanded again, 6 s after its event. | broad 7000257 |
| An acknowledged trip is not in the final history. | focused 7000586 |
| Make-up takes a cascade over its entry. | focused 7000171 |
| A storm opens feeders that its recorded entry lacks. | broad 7000005 |

## From one failing run in eight to one in 160

Each row is a run of new seeds, half of each mix. The audit changed between the rows as well as the scheme: it lost false violations,
gained excuses (`black-box-checker.md`) and gained five rules, so the fall is not the scheme's alone.

| runs | failing | what had changed |
| --- | --- | --- |
| 14,400 | 12.9% | The outcome-based audit was new. |
| 7,200 | 11.2% | Restored units keep their reserve; nodes act on checked time; a loss is identified by its time. |
| 7,200 | 9.4% | A supply is shed for by its real power. A new handover fault caused needless make-ups. |
| 7,200 | 11.4% | The over-frequency reclose; stricter rules for the make-up and for the scheme's own restorations. |
| 7,200 | 7.3% | The make-up counts each opening once. |
| 7,200 | 2.3% | Storm surplus; audit corrections, and excuses for what a restoration's table cannot foresee. |
| 9,600 | 0.98% | A handover tops up to the entry's load. |
| 14,400 | 0.64% | Meter times and stale relay values. |
| 61,440 | 0.63% | A dozen fixes of single seeds, and partial headroom after a loss. |

The last row did not improve: fixing single seeds had again stopped converging. Its most frequent rules were the upper bound of P5 (85
runs), the make-up bound (69), the secure grid (67), the recorded power (31) and the trip deadline (29). The worst seeds are broad
20019681 and focused 20021044 (52.44 Hz), and focused 20007518 (an acknowledged trip is missing). They replay at commit 44b51f5.

Small grids also hide faults (`table-fetch.md`). At that commit, 297 runs of rated-size scenarios on new seeds had no violation.

# Leads that nobody has followed up

Independent testers (models) noted these on release 0.3 and on the build after it, and had no time for them. None is a confirmed find.
"Read" means that it comes from reading the code, and "once" that it was seen in one run. Confirmed finds are in the [known issues](../README.md#known-issues).

## The monitor-only switch

- Without new tables, the switch does not reach a substation that cannot send to a controller, even if the detectors hear both. It stayed unconfirmed for 12 s.
- A substation on an old or empty disk that is cut off still counts as confirmed (read).
- `model provision` accepts a stale `/monitor-only` from a minority (read).
- A pilot with an import has a permanent critical `import_limit_exceeded` with "limit 0 MW", where the page says "unknown".
- If `on` is set while the scheme's time is fast, and the time is then set back, blocked events may be taken as real.
- A substation that is rolled back to release 0.3 while monitor-only trips on its default (once). Only the alarm says so.
- `ras-sim up --deployment` takes the switch from the controller's `default_table`, so it rehearses the position of `init` (read).
- Blocked trips of the stages and the frequency loop count towards the 20,000 trips with no event. Ten large losses moved a real shed's incident out of `/incidents` while its 300 MW were open.

## Units, restoration and reports

- A line that recloses before its partner trips may still trip the pair's units.
- After a restart of the controllers, a shed feeder at over three times its nominal load showed the nominal one: 3.8 MW for 12.9 (once).
- "Restore zone" and "Restore all" list the previewed feeders but send only the zone, so one that is released meanwhile closes unseen (read).
- A jammed stage breaker counts as a new failure of its incident every 2 s (read).
- A late event gives its targets at healthy substations as `unreachable`, if the frequency loop has shed for it.
- The live import limit is searched in DC alone if the state has no AC solution at any import. Only `ac_base_case` says so (read).

## The EMS client

- After a takeover, queued events with no time tag gave a zone's load as 480 MW for 500, for 0.4 s (once). Such an event overwrites the interrogation's value (read).
- An unanswered interrogation blocks the later common addresses for 15 s each, and is repeated only after 300 s (read).
- A frozen EMS value outvotes relays that read open until `stale_timeout_s`, so a lost import was armed again.
- While its nodes are silent, a line that they saw open reads closed if the EMS has no position for it (once).

## Upgrades and the study

- A hold survived a rollback of every controller to release 0.2 (once), although the manual says that it is forgotten.
- If no share is secure, `ras-study --curtail` reports the fully curtailed state. Such hours gave 43% of the gain in the pilot's AC study.
- A series whose step changes from 60 to 15 minutes is weighted as if all steps were 15, with no note: 42 h for 96.

## The controllers, the trip path and the checks

- The search of zone caps has no limit on its work, and a substation evaluates every live event again for each notice (read).
- An early trip's selection is relabelled with the winning version even if that does not select it (read).
- The audit takes a report's `lost_supply_kw` from the history. A false 0 would remove that event's due trips from its checks, so it needs a comparison with the plant (read).
- Without real-time priority, a test's own load can stop the stall-free clock, and so hide lateness (read).
- A frequency meter whose intervals alternate between 166 and 332 ms raises and clears `frequency_scan_slow` twice a second. The test bed has about ten of them at twice the rated size, since its ticks round their rate.
- A make-up that cannot take the feeders of the next top-up, since their substation is dead, takes others. If that substation restarts and an event comes before the next table, both open (read).
- The loss that a supply states behind a radial line is shed for with no gain (read).
- A feeder that trips for another event ID than its entry's raises `shed_incomplete` for 100 ms.
- In `tests/promises`, the restoration starts at 6 s on processes, and at 14 s in the simulator.
- A fix of the two roster bugs passed their cases, but made `broad` seed 44 exceed its entry by the known storm across two tables. It was withdrawn.

## After the work on speed

- 0.54 s after a storm's elements had been closed by hand, both detectors reported a line's loss that had not happened, and it was stored (once). It tripped nothing.
- A simulator that was patched to push every table as a delta failed 7 of 180 seeds on amounts. Two of the three that were compared pass unpatched, on another schedule.
- After the finish of an upgrade, a detector of release 0.3 is still chosen to forward unicast pushes (read).
- A disputed report of a line trips early, but a partner's report that names a roster outranks it (read).
- On the local default, a second loss exactly 1.00 s after a radial line's shed 62 MW for 106. At 0.9 and 1.1 s it is right.
- A radial line with load behind it that opens after its supply sheds 20 to 45 MW more on a table, although it leaves a surplus. Release 0.3 does too.
- A supply's loss 4 s after its run-down behind a radial line shed 71 MW, for release 0.3's 106 (once).
- `broad` seed 780011 sheds 265 MW for an entry of 219 on commit 83ed2a86, probably as a storm that moves to a new table.
- The congestion window made a single node's repair slower: three unit tests of the deltas allow 800 ms, where their first versions allowed 200 and 500. `MassRepair` is marginal at a capacity factor of 1, and is tested at 1.5.
- `broad` seed 44 passes only on some schedules. On others it meets the known storm that moves to a new table.
- No independent tester has tried the election of a lagging controller, the frequency loop's wait for a late entry, the unit search after a change of topology, the wait for an unheard supply, pushes on one plane, a change of the model under deltas, or live tables with islands or over 200 contingencies.

## Not tried

- The switch and units for pairs on over 39 substations, on a public grid, or with two releases.
- Independent attempts on the real system to break these fixes: withdrawn commands with bouncing contacts, surplus margins, base overloads, the drift of dead zones, the bounded search, elections, the EMS client, the importers and the monitor-only switch.
- libiec61850 and tshark as GOOSE peers, and an independent COMTRADE reader.
- The limits of 10,000 events and 8 MiB of traces, and a snapshot transfer at rated size.

## The console

These were seen in Chromium on release 0.3.

| steps | got | expected |
| --- | --- | --- |
| Inhibit a unit whose plant is cut off | "inhibited" while the settings are only `partial` | Not until it is in force |
| Disarm an import and change the gain, at 1280 x 800 | The preview opens scrolled past its warnings | The warnings in view |
| Jam three feeders that are each named "Bay 1" | Three equal rows, and a Clear dialog with no substation | Each breaker identified |
| Trip with no quorum, on the default | "0 MW. None." for 200 MW; the CSV link gets 503 | The amount, or "unknown" |
| Print an event with a make-up | The feeder lists stay collapsed | All that opened |
| Trip only a unit | "Entry 0 MW, Actual 0 MW"; a replaced unit shows "Tripped 0" | The generation |
| Let supplies return during a restoration | 51.77 Hz for 9 s, with no alarm | An alarm |
| Partition a zone, and read the matrix | "2 are not secured" above four unprotected rows | A summary that agrees with its rows |
| Restart the controllers after 30 s without a quorum | The login form still says that no majority is heard | It recovers |
| Double-click Shed | Two dialogs | One |
| Inhibit while no controller answers | No message | An error |
| Commit an unchanged form | An empty revision | A refusal |
| Open `#/event/%` | A script error | "Not found" |
| Export an event with a make-up | The CSV file and the page put it under different events | The same event |

## Undiagnosed seeds

These broke a promise in `ras-simulate` on release 0.3, commit 28c30d55. Any new message moves a seed's schedule, so replay them on that commit.

| mix | seeds |
| --- | --- |
| `broad` | 330179 |
| `focused` | 330037, 330050, 330114, 330181, 330185, 41001, 41035 |
| `units` | 41045, 41065, and 32005, in which a detector reported 60.3 MW for a loss of 52.4, 1.1 s after a step of the load |

On commit f56aced7, `focused` 881014 has a trip at 281 ms and 881021 a wrong power, and `broad` 881002 and 881036 exceed a bound.

## Seeds of the overload mix

Seeds 24 and 89 are of commit cfe6e0c0 with fe17e138 applied, and the others of 2a114e49 with the three commits before 68887f9f. [Overloads](overloads.md) has the totals.

| seed | violation | diagnosis |
| --- | --- | --- |
| 89 | P9: a reclose | All nodes stalled until 390 ms after three losses, so only 37 of 164 MW tripped. A make-up of 82 MW and the frequency loop's 139 MW then opened within 160 ms, at different substations. It is in the known issues. |
| 24 | P8: a line of 10 MW was not reported | Its flow had probably been under the pickup less than 250 ms earlier, in a storm of line losses with 504 of 600 feeders open. The run passes with that loss 300 ms later. |
| 250 | P5: 453 MW for an entry of 424 | The known excess of a storm that moves to a new table. No node had a fault. |
| 349 | P1: no `mixed_versions` alarm | All substations were paused for 186 ms across a change of table. Three commands named the new version, and the rest and the history the old one. Every opened feeder is in the history's entry. Probably they were early trips, whose records take the version that wins, and the audit does not allow for one that late. |

## Tables of random grids

An independent tester (a model) checked the tables of `ras-arm` with a power flow and frequency model of its own, which has no over-frequency reclose. Three seeds had
findings that release 0.3 did not show. This compares the two on seeds 0 to 399 and 20000 to 20399. Nothing was run on the daemons.

| finding | seeds, and their sets: release 0.3 | commit 75f1c84a |
| --- | --- | --- |
| A set that is not verified exceeds 51.6 Hz | 6, 33 | 6, 41 |
| A verified triple exceeds 51.53 Hz | 5, 6 | 5, 8 |
| A verified set overloads a branch | 4, 15 | 1, 6 (by 0.3%) |
| Load opens on another island | 9, 179 | 2, 25 |

- **Seeds 286 and 20362** have four losses on a separate island. The table holds that island's entries for up to three, and opens their union for more, with no budget.
  It is in the known issues. Of 3,066 storms of four or five losses on the separate islands of 118 grids, the release exceeds 51.53 Hz in 30 on 5 grids, and this commit in 87 on 5.
  Seed 286 has 18 and 76 of them, with up to 52.3 and 53.9 Hz: its balance now takes other feeders, so that more triples need relief. Over 221 grids, the islands' entries
  of up to three losses sum to 1.3% less than the release's, and 1,677 of 4,755 are alarmed, for 1,664. A fix needs a budget for each island in the table format and the entry rule, and was not tried.
- **Each of those five seeds' first verified triple** has an export, and reaches up to 52.1 Hz in both builds. `list_overfrequency_cases` checks a triple only if its pairs suggest an excess, as the
  [guarantees](../docs/guarantees.md#a-secure-grid-p8-p9) say. A small grid could check all of them, but the rule would then withhold more relief. That was not tried.
- **Seeds 20222 and 20036** have a generator that reads about 50 MW on an island with no load, which no real grid can do. The table takes that island for de-energized, and arms 5 MW on the main one
  for the generator's return, as in the known issue of a supply that restarts on a de-energized island. On seed 20222 the release armed nothing, and alarmed it.

## Trips that wait

- `compare_releases.py` against release 0.3 had violations on commit 8800623d that are not diagnosed. Seeds 882425 and 882561 have a late trip, and 882557 relief beyond its bound. Seeds 882114, 882171, 882325 and 882696 exceed an entry.
- `run_holds.py healthy --real --cycle-s 4.2 --cycle-count 22 --first-seed 9301` had 6 late first reports, one after 211 ms, while the host lost 8 core-seconds. Its closings by hand overlap the next burst.
- The bound of a single entry can be [550 MW too loose](trip-waits.md#what-stands-in-the-way) at rated size, which makes a burst's lines wait.

## Storms and elections

- Trips are missing from the history after [a storm at rated size](overloads.md#the-storm-on-a-later-build). Keep the records of `overload_recovery.py storm --seed 3`, and compare with commit fe17e138 applied again.
- The spin models do not cover a follower's copy of a better log, and no independent tester has tried it.

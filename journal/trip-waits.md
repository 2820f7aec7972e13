# Why trips wait

## Problem

In bursts of twelve losses at rated size, release 0.3's last trip of an event came 2.7 ms above its path at the median, and 30 to 115 ms for the slowest 1%. The goals were 1.5 and 5 ms.
The records did not say why a trip was slow. A node now logs each wait, and the summary names [its cause](../docs/reference/records.md#causes-of-waits).

**The median is at its goal, within the noise. The slowest 1% is not:** 1.8% of the events wait for the storm budget or for the choice of a version.

## Measurements

`benchmarks/campaigns/run_bursts.py --real`, alternately on one 32-core host, with the same seed in each pair. "Now" is commit 2a114e49.

| seed | build | median; 90%; 99%, ms | events over 5 ms | late trips | longest gap between tables, s | stolen core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 7201 | 0.3 | 3.57; 21.8; 63.5 | 38 of 107 | 0 | 3.74 | 187 |
| | now | 1.66; 3.3; 8.4 | 5 of 107 | 0 | 3.04 | 34 |
| 7202 | 0.3 | 2.77; 10.3; 62.7 | 26 of 107 | 0 | 2.83 | 8 |
| | now | 1.50; 3.0; 8.3 | 4 of 108 | 0 | 2.51 | 3 |
| 7203 | 0.3 | 2.54; 7.7; 20.7 | 18 of 104 | 0 | 2.36 | 4 |
| | now | 1.49; 3.1; **74.9** | 4 of 104 | 0 | 2.34 | 15 |
| all | 0.3 | 2.90; 12.2; 63.3 | 82 of 318 | 0 | | |
| | now | 1.54; 3.1; 58.3 | 13 of 319 | 0 | | |

Three runs of commit 01e34546, with no counterpart, had medians of 1.50, 1.59 and 1.49 ms, and 10, 4 and 5 events over 5 ms, of 285 in all. The first lost 108 core-seconds and had 4 late trips.
Eight of its slow events, one of them with trips after 101 ms, fell in recorded stalls of the host.

The simulator has no host noise, so it shows only the coordination. It ran seeds 9101 to 9132, with `--burst-count 7`.

| events over 5 ms | 0.3, simulated | now, simulated | now, real |
| --- | --- | --- | --- |
| The storm budget | not recorded | 40 | 6 |
| Candidates that differ, just after a change of table | not recorded | 8 | 0 |
| Disputed power; a later report | not recorded | 1 | 1 |
| Delivery, or a slow detector, with no logged wait | not recorded | 1 | 6 |
| In all | 54 of 2,655 | 50 of 2,656 | 13 of 319 |

So the gain on real processes is not from the coordination, which has hardly changed for this workload. The simulator charges no processor time, which leaves the [lower cost of notices and tables](field-cpu.md) as the likely cause.

## Changes

None was measured by itself. Each has a test of its own case.

| change | the wait that it ends |
| --- | --- |
| A released event fixes the version, and the early targets allow only for that one | A burst that crosses a change of table which covers none of its events |
| The two events in flight are different contingencies | The largest was counted twice against the budget. That test also [counted the headroom twice](bugs/amount/headroom-in-flight.md), whose fix makes supplies wait in a hold. |
| A line's disputed report has candidates | Its power changes no entry. |
| A top-up's bitmap takes both planes in the second round | Its fastest path carried it only after 11 ms. |
| [Versions retire although acknowledgements lag](bugs/limits/lagging-retirement.md) | Every event was held. |
| [A briefly unheard supply costs no table](bugs/limits/table-skipped-without-fault.md) | Gaps of over 3.5 s fell from 5 to 0 of about 2,020 in the simulator. |

On 800 random scenarios of release 0.3 (`compare_releases.py`, from seed 882000), neither build broke P1. That compares all changes since that release, not only these.

| | 0.3 | commit 8800623d |
| --- | --- | --- |
| Insecure episodes, of 13,150 | 655 | 625 |
| MW shed where 0.3 was secure | 1,765,139 | 1,765,736 |
| Scenarios above an entry; with a late trip; beyond the relief's bound | 8; 1; 0 | 5; 2; 1 |

An earlier sample of 200 scenarios had gone the other way, with 157 against 164 insecure episodes. The [seeds that fail now](leads.md#trips-that-wait) are not diagnosed.

## What stands in the way

**The storm budget: 1.5% of the events.** A line's relief is part of the entry only if the events before it leave room. A substation that hears the line over 5 ms cannot tell a grid with no other loss from one
whose largest supplies tripped just before, 80 ms away. If those would withhold the relief, any command before 85 ms can exceed the entry, and cannot be recalled. Only a tighter bound makes such cases rarer.

The waits come in runs, since every later line of that burst waits too. Two bursts were examined:

- In one, the eleventh and twelfth losses waited, on a table with a budget of 1,084 MW and supplies that can add about 200 MW each.
- In the other, lines waited from the fourth loss on. The largest import's bound was 744 MW above its supply, against about 200 in the next table, although its entry was the same 3,280 MW.
  `bound_single` describes an entry as one prefix of the balance list and a rest, which is loose if the entry has gaps in that list. Tightening that is the first thing to try.

The cap on tripped generation causes the same wait. On case2869pegase with units, both single lines that trip a plant waited, since two other lines could exceed the cap.

**A change of table: 0.3%.** An event just before an activation names the old table, and fixes the version of one just after it. A substation can hear the second 75 ms before the first. A feeder on which the
two tables differ must therefore wait, or P1 fails. That window is 4.25% of the time, and the common targets trip at once.

**One host: about 2% of the real events.** They took 5 to 9 ms, and no node logged a wait. From the fourth open event on, no substation defers a signature check, so all 1,200 compete for 32 cores.
The median of a burst's first four events was 1.2 to 1.6 ms, and of its last four 1.7 to 1.9. That this also causes the slow events is a guess.

| option, none of them built | why not |
| --- | --- |
| Allow for one event in flight, not two | Three simultaneous events could exceed their entry. |
| Withhold the relief in place of waiting | It leaves overloads that a wait of 85 ms relieves. |
| End the hold when both reports name a table that covers an earlier event | The version is then certain, but an event in flight on the old table changes the top-up, so the total could exceed the entry. |
| Defer signature checks for more than three events | A forged notice could then hide a real one's targets, unless every subset is evaluated. It helps only nodes that share a host. |

## Two earlier failures

**35 late trips and a gap of 4.2 s, with no fault.** The gap has the size of the skipped table above, which release 0.3 showed in 5 of 32 simulated runs. None of those had a late trip, so the gap alone does not explain them.
They did not recur in three real runs of that release, whose slowest events waited 65 ms. Their cause is not known: that run's records had no causes of waits.

**21 violations of P8, with a burst every 4.2 s.** That workload's cycles overlap, so a closing by hand can return an element during the next burst. In 1 of 8 simulated runs on each build, a line returned 1 ms after it
opened. No detector reported it, and the audit counted one undetected loss and 85 late reports. That is a fault of the workload, but one violation and not 21. One real run of 66 events now had no violation of P8, and 6 late first reports.

## Wrong guesses

- The first six simulated runs suggested that changes of table cause as many waits as the budget: 7 against 8. Over 32 runs it was 8 against 40.
- Lagging acknowledgements were the first suspect for the tail. No wait in these runs had a missing or expired lease as its cause.

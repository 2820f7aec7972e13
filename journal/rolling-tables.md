# Rolling storms onto fresh tables

## Problem

An episode ended only in a quiet spell. Five events 2 s apart therefore stayed on one table until it
expired, and healthy substations then shed 4,333 MW from the local default, for a need of about 2,850.
A disarmed line that flapped did the same. An event record had two facts and five derived fields, which
six pieces of code rewrote, and each failing seed had added a rule.

## What a table covers

| option | outcome |
| --- | --- |
| Events at least 600 ms before the snapshot, as before. | A younger event is open, and half visible in the snapshot. That was harmless only because its episode never used the table. |
| Take the younger events out of the snapshot again. | Needs the state before each event, and an event in flight is visible before it is known. Not built. |
| **Cover everything before the snapshot, and apply the younger events to it.** | No later event can be visible. Coverage is one time that the table's ID already has, so a node needs no header to group events. A report that is still in flight costs one more computation. |

## Which version an event uses

- Always the newest table splits two overlapping events at every switch.
- The earliest open event's table keeps a storm one version behind, with 3.4 s of carried events instead of 1.4 s.
- Moving only in a gap of 200 ms depends on reports that no hold waits for, so substations disagree.
- **Chosen:** the earliest open event's table if it covers the same events as the newest, and otherwise the newest.

## What the first event on a new table opens

My first guess was only its increment on the new table, since that cannot shed twice. spin refuted it
within 18,000 states. Whenever the new table would have chosen more or other feeders for the carried events,
those stay closed. The next table starts its list with them, counts them as the carried events' shed, and
selects open feeders for the new event. Withdrawing the headroom, which follows every loss of supply, is enough.

Six events at rated size, in virtual time, before the closed loop existed:

| cascade | increment only | whole new entry, order kept |
| --- | --- | --- |
| mixed, 1 s apart | 480 MW, 96.8% | 479 MW, 96.8% |
| supplies, 1 s | 3,490 MW, **100.6%** | 3,645 MW, 99.7% |
| mixed, 1.5 s | 346 MW, **100.3%** | 360 MW, 98.9% |
| supplies, 1.5 s | 313 MW, 99.9% | 464 MW, 99.8% |

Each cell has the total shed and the final branch loading. The whole entry costs the withdrawn headroom, and
is what the table has verified. It would shed twice after a change of priorities, so a table that covers more
keeps the order. spin then found that an expiring table forces a move to one that has not kept it. Two
conditions on version numbers failed too, so each table now states whose order it has.

Of 20 cascades on new seeds, one of six lines 1.5 s apart shed 8% more than the combined entry (316 MW for
292), against a target of 5%. I did not trace it. The likely cause is that the new table relieves a carried
line with other feeders, and the old ones cannot be taken back.

Of 12 storms of 40 events 0.45 s apart, on 300 substations, one reached 51.56 Hz. Its snapshot fell between a
short shed and its make-up, so the new table promised that room to relief as well. With the shortfall reserved,
that storm peaks at 51.33 Hz, and the four next worst stay at 51.42 or 51.43 Hz.

## Which report of a loss counts

The newer table used to win. With detectors at two ends, one can report just before a switch with no hold,
and the other just after it, when substations have already acted. The report that is released first now wins.
A bonus for a fresher table has to be limited to reports that are held in full: spin found the tie. The model
has three detectors in the tests (6.3 million states). With four it also holds (57 million).

## A detector with no table

The local default would be unflagged, and too large. The substation uses its own active table instead, without
rewriting the report. Substations that hold different tables then disagree, which is alarmed.

## Restoration

Waiting until every earlier table has expired costs 10 s each time. Detectors acknowledge tables anyway, so
the leader waits only until all hold one that covers the latest event. Feeders close 3.4 to 5.4 s after it
at the earliest, against 2.1 to 4.5 s before. I first armed the reclosing feeders in their usual order. Two of
100 fault seeds stopped the controllers between the push and the close orders, so they are now armed last.

## Recorded measurements

### Cascades and storms

At rated size, in virtual time. Add `--real` for real processes.

```sh
python3 benchmarks/campaigns/run_storms.py cascades --first-seed 101 --output-directory OUT
python3 benchmarks/campaigns/run_storms.py storms --first-seed 201 --output-directory OUT
```

| events | runs | frequency | total shed |
| --- | --- | --- | --- |
| 6, from 0 to 10 s apart; mixed, or supplies only | 20 | 49.19 to 50.34 Hz | 19 are within 5% of the combined entry plus the withdrawn headroom. One sheds 316 MW for 292. |
| 40, 0.1 s apart | 1 | 50.00 to 50.99 Hz | 4,948 MW for a combined entry of 4,690 |
| 40, 0.45 s apart | 1 | 49.97 to 51.37 Hz | 2,023 MW for 1,720 |
| 25, 1.3 s apart | 1 | 50.00 to 50.63 Hz | 1,083 MW for 960 |

No run has a default trip, and each ends with every branch within its rating. The
headroom is about 640 MW.

### Models

`tests/models/test_models.py` checks two spin models exhaustively, and that each fails with any one
mechanism removed.

| model | faults | property |
| --- | --- | --- |
| `episode_version.pml` | Missing tables, restarts, dropped reports, reports at different times. | Every substation acts in time, and on one version unless a report was dropped, or both it and a detector lack the table. |
| `handover.pml` | Late telemetry, missing and expired tables, new priorities, restoration. | A storm sheds its total loss, plus at most the withdrawn headroom. |

## Removed

`open_since`; disputes and their heartbeat flag; inferred pins; both `correct_copy` functions and the
delivered-table tracking; the five-key merge; witness votes; `Restoration` in headers and journals; pin raising;
standing contingencies; the fall-back of an episode to version 0; three lists of unseen, due and proposed
recloses; the shell's queue of overdue notices.

| change in `src/` | lines removed | lines added |
| --- | --- | --- |
| exclusions, held targets, withdrawals | 215 | 26 |
| the list above, and the split of `SubstationNode` into classes | 1,534 | 1,644 |
| the handover, and supplies that return | 119 | 324 |

So there are fewer rules, but 126 more lines. The additions do what the old code could not: rolling, losses with
several numbers, and returning supplies. Deleting deferred signature checks would save about 250 lines. They stay,
because up to four different reports of each loss now compete for a shared host's cores.

# Second design: hand over by load

## The problem

With the black-box audit, 538 of 14,400 random runs had a false, repeated, late or unselected trip, or
mixed versions. Many were errors of the audit, or supplies that had returned with less power. The
handover had three real faults, all from opening "the whole new entry, less the old one":

| fault | example |
| --- | --- |
| The old entry includes the feeders of covered events. Those that were closed again are armed anew, and were skipped. | A loss of 77 MW opened none of its 9 feeders. |
| With another order only the increment opened, and the old version could have opened just those feeders. | 11 MW shed for 186 MW, 46.4 Hz. |
| With the same order the new table can relieve a carried line with other feeders, which opened on top. | A line that needs nothing opened 55 to 160 MW. This was the 316 MW for 292 above. |

The controllers also ignored the order, so they expected other targets than the substations opened.

## Options

| option | outcome |
| --- | --- |
| Subtract only what the carried events add on the old table. | Fixed the first fault, and caused needless make-ups: a carried event can itself have topped up a covered one. |
| Replace open targets, only where the order differs. | Fixed the second. It was a third rule for one question, and lasted one commit. |
| Lines open only their increment. | Not built. A supply would still shed a carried line's relief twice. |
| Use the local default when the old table expires. | Not built. Healthy substations would be degraded. |
| Let each zone balance its own MW. | Not built. The open and the spare feeders are in different zones. |
| **Open the increment, and top up until the open events' load is the entry's.** | All 8 seeds that were kept for the second and third fault pass. |

The top-up needs all zones, so it comes in the detector's bitmap: 1 ms later, and in half of the copies.
Only the two latest handovers are replayed, because each one doubles the work. In `handover.pml` both
bounds now hold with missed and expired tables and a reversed order, which used to be exceptions
(1.5 million states). The model no longer needs the kept order. The product keeps it, so that a
handover seldom depends on the bitmap.

## Other causes

- A report that a stalled detector sent 78 ms late beat its partner's at some substations. A full hold
  now counts from the sending, which ranks it last.
- A detector that resumed ran its timers ahead of the queued relay messages, and dated a loss 470 ms late.
- A late report of an earlier loss moved a live event to another version after its deadline.
- While no new table came, restarted substations did not know the open losses. The detectors' loss
  history, which served only the local default, now serves tables too.
- Two detectors can hold different tables, and a substation can lose every copy from one. Either must
  suffice, so no rule agrees in that case. It was most of the mixed versions, and is a stated limit.

## Removed

`TableHeader::order_version` and the scheduler's comparison of orders; the whole-entry rule and its
exception; the substation's own copy of the target selection; identity of reports by number
(`is_later_loss`); the journal's rule for events from the future; the detector's report on an unchecked
clock; the test for an unarmed event before an entry.

These changes removed 493 lines of `src/` and added 712. **The protocol did not get smaller:**

| `src/field` and the protocol, without daemons, relay voting and numbering | lines |
| --- | --- |
| release 0.1 | 4,841 |
| first design | 5,900 |
| second design | 6,690 |

Much of the growth is function that release 0.1 lacked: a local default by measurement (313 lines), bounded clock
errors (200 more), the handover (181), timing settings (145 more) and the over-frequency reclose (142). The only
part that I could delete without losing a promise is the deferred signature check, 207 lines, and a shared
host needs it for the deadline.

# The last late trips and reports

One sweep left 13 seeds with a late trip, a late first report, an unselected feeder or mixed versions. A
fourteenth came from the sweep before it. Five were errors of the audit.

## Fixed

| cause | seeds | before | after |
| --- | --- | --- | --- |
| The controllers lost power between a commit and its push. With that version active in their history, every substation seemed degraded by its own fault, so the next table armed 21 feeders instead of 77. The substations received it, and left the local default. A substation now counts as degraded only while a field node holds a usable version. | focused 7705598 | 188 MW shed, 47.92 Hz | 254 MW, 49.50 Hz |
| The replay of two handovers subtracted the covered events' exact feeders from an approximate set. The difference counted as open, so the controllers and the bitmap omitted a feeder that its substation opened. Both sets now have the same depth. | broad 7707156; focused 7603928, 7705345 | first report after 168 to 220 ms | on time |
| The controllers' time had moved by about 35 ms. A restarted substation had followed it, but a detector's bound on its own lead could be 8 s old, so the hold was not cut. A detector now checks every second, which narrows this window and does not close it. | broad 7702676, 7703565 | trips after 107 and 120 ms | 84 and 82 ms |
| A new table evicted the one that a live event's carried events had used. The substations evaluated the event again without it, and opened feeders that had been closed by hand, and that a top-up had already replaced. My first guess was that they had never held it. Tables are now evicted one push later. | focused 7700908, from the upper bound | 329 MW for a loss of 221, 51.43 Hz | 167 MW, nadir 48.96 Hz |

The first was reported only as a late trip on the wrong version. The frequency showed that it was more. The third
fix adds packets, so those replays are not the same runs, and I inferred the age of the bound from the records.

| option, not built | reason |
| --- | --- |
| Count a substation as degraded if this controller serves the active version. | A one-way partition from the whole field would give the same empty table. |
| Add each substation's own selection to the targets. | A feeder that a top-up has really opened would count twice, and could cause a make-up. |
| No hold on an estimated clock. | After a step of all wall clocks no node would hold, and versions would mix. |

## Open

| cause | seed | effect |
| --- | --- | --- |
| A report with no table does not say what it opened. Nodes later substitute a table that arrived after the event, and take that table's feeders to be open. | focused 7705902 | Two targets stayed closed: 196 MW for 202. |
| The controllers substitute a version that was never pushed for such a report, and put the later events on it too. | focused 7705598 | The history has the wrong version. |
| A report that comes seconds late changes which events a table covers, and so the recorded version of a later event that had no targets. | focused 7704580 | The history lists two targets that were never due. |
| A substation ended an 85 ms hold after 56 ms, and then heard a newer table from the other detector. The likely cause is a wide clock bound after 68 s of 60% packet loss. | broad 7703270 | One more feeder, 18 MW. |

# Shedding on one side of a split WAN

## Problem

A table and the default's stack both start at the lowest priority, wherever that is. A loss on the other side of a split opened nothing, and the
[frequency loop](frequency-loop.md) had to find it a second later. Measured first, on seeds 1 to 20 of `--mix split` (280 episodes): the loop shed 10,870 MW, the stages 951 MW, and
4 episodes went under the first stage, to 48.17 Hz.

One direction was worse than none. If the side without a quorum was heard but received nothing, the tables took its substations for degraded, and counted on shares that no
event of the other side reached. Its own losses reached both sides, which then both shed: 51.50 Hz in the shipped scenario.

## Options

These were compared by argument.

| option | why not |
| --- | --- |
| A minority controller computes tables for its side | No majority would hold them, and the commonest split, one zone, has no controller. |
| The path probes | They need up to 210 s, and tell the substation, not the detector. |
| Each detector polls every substation | 600,000 replies a round at rated size. |
| The report states the reachable fraction, and every share scales by it | It loses the priorities, and every substation rounds. |
| The report states a window of the stack that skips what is out of reach | Two losses in flight would both skip the same gap, and shed its length twice. |
| **One detector of each side polls, and sends each member its interval** | Chosen. It is linear, and reuses the [agreement](default-agreement.md) on layouts: a member that lacks the roster sheds too little, never too much. |

A detector starts when no majority answers its time requests. That one signal covers both directions and dead controllers. The age of the table does not: a side that
cannot send keeps receiving tables.

## Steps

The same 20 seeds, which were used for tuning. Each row includes those above it.

| change | under the stage | overloaded | MW by the loop | highest Hz |
| --- | --- | --- | --- | --- |
| Before | 4 | 12 | 10,870 | 51.23 |
| Rosters, and no credit for a substation that receives no tables. A roster replaces the table if a tenth of the stack is out of reach, and grants its own fraction of the headroom | 1 | 14 | 973 | 50.74 |
| It replaces the table only if that event's targets are out of reach, and grants no headroom | 0 | 9 | 488 | 50.85 |

[Figures](../docs/figures.md#splits) has new seeds. On those 555 episodes the frequency loop alone, before rosters, left 7 under the stage, and shed 17,457 MW; with rosters it shed 134 MW. The two parts of each row were not measured apart.

## What failed

- **A fraction of the headroom.** The quorum's side uses all of it, so losses on both sides used 1.7 headrooms, and were heading for 48.74 Hz.
- **Dropping the table for every event.** A line's relief is usually near the line, and a small grid's quotas are cut to the storm budget. Three more episodes ended overloaded than with no roster.
- **Judging a roster by the default's whole stack.** Substations that the last table already knew to be dead made it look like a split, which cost the headroom: 209 MW for 176.
- **Acting on a roster at once.** Just after the split had ended, one detector of a site named the roster and its partner a table: 799 MW for a loss of 658. Such a report is now held for 85 ms.
- **Counting such an event as open against the other side's table.** That side hears it in a one-way split. Substations that heard their own event first opened its single entry, and then
  what it adds to the pair: 316 MW for 256. A table now ignores the event, whose side has shed all of it.

## Not built

- A side without a quorum cannot move a line's relief. That needs the grid model and measured flows.
- A roster shows that a substation is dead, but not which other feeders relieve its branch, so its quota is still not replaced.
- With no quorum and a load of over 110%, every remaining overload in the shipped scenario is of a line that the default had alarmed.
- A report that names an empty roster would keep an episode that began on the default there, and so stop [the next table from ignoring that shed](bugs/local-default/table-ignores-default-shed.md).
  It would put substations that hold a live table on the default, on the word of detectors that may have been the only ones without one. It was not tried.

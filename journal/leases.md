# Leases, early trips and urgent tables

## Problem

A detector sent an event with no hold only while its table was settled and no successor was due. So a late table, a dead leader or a silent site held every event for
85 ms, and so did the 85 ms after each change of table. A table could also not come early: every detector relied on the schedule, so a change of the grid waited up to 3.4 s.

## Decision

[The internals](../docs/internals.md#leases) have the rules. A lease lists the versions that can be named, and promises that no other activates before a stated time.

| option | result |
| --- | --- |
| A lease of 3 s in each time reply, and an announcement before every table, as [planned](format-plan.md#3-leases) | Not built. Every table would wait up to 3 s for a detector that has just died, and a retirement would take a second to arrive. |
| A table is named only once the leader permits it | Not built. It adds a round trip after the push, and restorations need the activation time in the header. |
| A lease from a majority of controllers | Not built. A follower can promise only by refusing a log entry. |
| Stop waiting for a silent site | It mixes versions. |
| **One multicast lease, whose promise is the schedule** | Kept. Acknowledgements only make a table earlier, so no detector can delay a scheduled one. |

A promise is a function of the newest committed table, or of the time of a confirmed read. A new leader can therefore bound what its predecessor has promised, with no log entry.
The lease has the settlement's wire type and begins with its two members, so one mechanism serves both format levels. Level 0 keeps the fixed schedule, and has no candidates.

The candidates are a mask in the record, and not a member of the notice as planned: a relayed earlier event needs them too, and the record's signature then covers them.

**Stolen keys.** A false lease ends or lengthens holds, as a false settlement did, and has no effect after 4 s. A false mask gives no more than a false hold of 0. A substation takes a bitmap for an unknown version only once a
successor is due. Urgent tables would have made that always true, so a detector relays the table's certificate with its event instead.

## The models

`models/lease_promise.pml` has two leaders, clock errors, replays and a restart: 1.9 million states, and each of nine removed rules gives a violation. With a horizon of two more ticks it has 10.6 million, and no violation.
`models/lease_retirement.pml` has 4.7 million states and eight removed rules. Each follows one change of version. The intersection is tested on 20,000 random episodes instead.

## Each change's gain

Simulated at rated size. "Before" has neither these changes nor the kept plan, so the rows do not separate the two. [The figures](../docs/figures.md#trips-and-reports) have the real processes.

| MW that waited; events over 5 ms | before | now | what gains |
| --- | --- | --- | --- |
| Healthy, the same 102 events | 5.6%; 4 | 0.03%; 0 | Early trips |
| Within 3 s of the leader's death | 7.3%; 3 of 30 | 0.07%; 1 of 45 | The extended promise, and early trips |
| A silent site | 100%; 30 of 30 | 4.3%; 18 of 45 | Early trips, on five or six candidates |

On 300 seeds of each mix, 7 broad and 9 focused ones failed before, and 1 and 8 after, with other changes in between. 465 and 487 of about 9,860 episodes ended insecure.

## What was missed

- The p99 on real processes was 8 to 9 ms, for a goal of 5, and an urgent table took over 1 s in 28% of cases. [Large tables](large-tables.md#the-push) and [urgent tables](urgent-tables.md) have what followed.
- From the fourth event of a burst on, a line's relief still waits for the storm budget: 9 of 102 events in bursts of six.
- **Five events within 26 ms of a change of table opened 21 MW of relief that the final entry withholds** (focused seed 330077). An event with no hold has the same limit, but the hold used to hide it
  there, and one command kept the losing version. Holding every line's relief would end it, and the gain too.
- With a silent site, the last target of 40% of the simulated events still waits. On real processes 18 of 27 events waited, and **12.6% of the MW, for a goal of 5.** Five or more versions are candidates then,
  so a target waits unless all of them select it. That run closed its feeders by hand every 5 s, which adds urgent tables and changes the entries. Only entries that stay the same for 10 s would end it.

## Wrong guesses

- **I took an entry to grow with every earlier event that is still in flight.** An event that sheds on a roster does not open its part of the table's entry, and yet displaces the next event's targets. In a one-way split, early trips
  then added 59 MW to an entry of 256. No promise is now granted while a detector is heard but receives no tables. A site that reaches substations but no controller is not covered.
- **The audit first counted any command for the winning version if both versions selected it.** Eight tests that plant a mix then found none. It now needs the history's own record to agree.
- A command cannot be recalled, so the version in an early GOOSE command can differ from the history's. Only the record waits for the winner.

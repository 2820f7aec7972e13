# Tripping units for a line

**Problem.** Feeders alone leave up to a sixth of the line losses on a public grid insecure, and shed two to three times the load that is needed. The
overloaded branch often carries a plant's export, and load is a weak lever for it. [The manual](../docs/unit-trips.md) says what a table arms; this entry says why.

The grids below are **P**, case1354pegase as published, **PS**, the same stressed, and **T**, stressed ACTIVSg2000. Numbers marked *prototype* are from a
Python model with DC flows, a flat margin and no AC check. The others are from the product, at the stage of the work that they describe.

## The rule

The rule without units is monotone because a member's credits never exceed the loss that it adds. A unit that two members trip is lost once, and that breaks it.

| first idea | counterexample (prototype) |
| --- | --- |
| Count each unit once, and keep the rule | The headroom is 1,000 MW. Lines A and B trip the same 1,500 MW unit, and each sheds 500 MW of its own. With an 800 MW supply G, {A, G} takes 800 MW from the balance list, and {A, G, B} only 300. On PS, 61 of 3,000 targeted triples lost feeders so. |
| A line's feeders stay a reserve | It sheds twice for the same MW: 1,791 MW where 1,391 suffice. A monitored unit still breaks it. |
| All of a line's feeders are a credit | The governors undo a surplus before the next loss. 200 MW of units with 2,000 MW of load, and the import lost 20 s later, reach 48.78 Hz on T. |
| Count a monitored unit for its line and for its own report | 20,914 MW more on PS, where the entries need 433. |
| Cap each entry, not the episode | Storms of ten large lines trip up to 13,841 MW. |

So a line's feeders are a credit only up to its own units, the level is a maximum over subsets and prefixes, a commanded unit's report is the same loss, and the cap bounds the episode.
The maximum over subsets is taken only when a unit is shared, so that a table with no units computes what it did before.

A unit counts towards the cap with 103% of its output. The table is up to several seconds old, and the audit judges the MW that were really tripped.

The first implementation kept dense arrays over all segments and units, and took about 45% of a table's processor time. It now touches only the segments in which an event has a credit.

**Headroom.** Every single spends the same headroom, so a combination repays it in customer load (prototype):

| share for a single | gain of singles kept: P, PS, T | load of combinations on PS, over that with no units |
| --- | --- | --- |
| All | 100% | 1.93 |
| **Half** | 100%, 77%, 97% | 1.00 |
| None | 77%, 21%, 58% | not measured |

**Failures.** The bounds for a failed breaker and a silent substation cost nothing measurable in the prototype. They apply to singles only: a set
has used up its allowance of failures. They bound the frequency, not the flows: a jammed breaker on the largest unit left an overload in 262 of 368 entries.

## Flows

| option | judgement |
| --- | --- |
| A unit is a feeder with negative load | The feeder order, the segments and the bitmaps all assume positive amounts. It also misses that the unit's governor leaves with it. |
| Solve every triple that has a unit | About 4.5 million sets for 300 contingencies, with no screen. |
| **The units are part of the outage** | Chosen. Their output is a fixed step, and the lost governors and drift are an exact correction of the margin. The pair filter and the triple proof use bounds on that correction, and stay proofs. |

A table with no registered unit takes none of these paths. On five grids the table that `ras-arm` printed was identical to that of the previous build, and the processor time was within the noise.

## The search

In the prototype, a rounded linear program cost up to 1.64 times the integer program, a greedy choice 1.38, and local search from the better of them 1.04. After a 3% change of
load, the old optimum cost up to 1.36 times the new one, and the cheaper of it and a fresh greedy choice 1.05. Hence a slow search that keeps a few candidates, and a cheap comparison in each table.

What the product needed beyond that:

| failure | cause | change |
| --- | --- | --- |
| 3 of 18 securable singles on P stayed alarmed | The search linearized the margins once, at the entry with no units. The margin for the governors' response changes with the deficit. | Linearize again at the best set, with the margin's slope and sign. 18 of 18. |
| The cost was 1.168 times the program's | An entry with units kept the feeders that it had been credited without them. | Plan its feeders from nothing. 1.083. |
| The AC check or one inhibited unit removed every candidate | The cheapest sets differ in one small unit. | Keep also the cheapest set without each of the two largest units. |
| Singles that were secure with no units became alarmed | Newly secured singles shed much, and the bound on the surplus of three singles then trimmed others. Trimming the new ones first was not enough. | Compute the trims with no units first. Those singles keep their relief, and units are given up before it. |
| Entries that were secure were refused for their surplus | The floor of the shed limit ignored the units that balance the shed. | Add their output. |

## Pairs and triples

Sets get further feeders but no further units: an amendment that adds a unit would change the balance of every superset.

Unions of units overload more triples than unions of feeders do. On PS, the usual budget of amendments left 277,000 of the triples that the search found alarmed, against 164,000 with no units: 6.9% of all
triples against 5.1%. A table with units now has 400 further amendments for each contingency, which leaves 191,000. The price is a zone section 4.4 times as large. A table without units would gain from that budget too, so the comparison
of alarms favours units. Amending the triples with units before those whose balance the rule miscounts exhausted the budget, and was worse.

The frequency check of sets had a budget of 2,000 simulations, beyond which it alarms. With units, many more sets are near the limit, and a small grid had 56% of its triples alarmed, against 44% with no units.
The check had also taken the units to open at the event, and not with the feeders. With that corrected and a budget of 100,000, it is 28%.

## The checker

`tests/oracle/verify_units.py` builds a mixed-integer program for each line from the grid file and the table's published limits, and solves it with HiGHS. The program has a time limit, so the optimum is the cheaper of its
answer and of the same program with the table's units fixed. Sets of electrically close contingencies are no fair sample: they count towards the total MW, and not towards the share of alarms.

## Not done

The controller has [an entry of its own](unit-control.md). The AC check rejects candidates, but does not tell the search why.
A radial line and a loss of supply trip no units.

[unit-planner.md](unit-planner.md) continues this entry, with the units behind radial lines, the share of the cap and the time of the search.

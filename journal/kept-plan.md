# A kept plan, and tables on time

## Problem

Each table was planned and proved from nothing. With 600 contingencies on a public grid that took 8 to 39 s of CPU, so no table was [on time](time-breakdown.md).
Pairs and triples took over 90% of it. Most single entries also changed in every table, so a substation could trip nothing before it knew the version.

The goals, against release 0.2: a tenth of the CPU time on the critical path, half of it in all, and half the wall time for a cold table. That was to cost at most 3% more MW on generated grids
and 8% on public ones. [Figures](../docs/figures.md#table-time) has the result. The tenth is about reached on the three heaviest grids with 600 contingencies.
**It is missed on the lighter ones,** which take a sixth to a ninth, or all of the old time where each table still proves its triples. Their cold tables are not halved either, because they try that proof.
**No table of a large grid verifies its triples.** On real processes that share one host, tables at the target size are [still 2.2 to 3.1 s apart](time-breakdown.md), and not 2.
The controllers' total CPU time was not measured against release 0.2; the AC check, at about 9 s of CPU for each round, is now most of it.

This file has the first design, and its figures have no AC data. [Tables as the live controller computes them](live-tables.md) continues it, and has the present result.

## Method

`kept-tables-benchmark` drifts the loads as the simulator does. In this file, a is ACTIVSg2000 and p is case2869pegase, s is stressed, the number is the contingencies, and u has every unit registered.
The steps were measured on a busy host, in ms of CPU for one steady table, encoding included. Each is one run, and repeats within about 30%.

## Steps

Each row adds to the one above.

| step | as600 | p600 | ps600 | as600u | its own gain |
| --- | --- | --- | --- | --- | --- |
| Release 0.2, a fresh table | 11,336 | 9,853 | 18,714 | | |
| Keep the singles | | | | | No time: as300 took 3,013 for 2,994. The singles alone fall from 220 to 75. |
| Defer the triples, and keep the pairs' amendments | 1,748 | 2,267 | 2,528 | 6,699 | Nearly all from the triples. The pairs' linear programs fall from 639 to 165 on as600, but that phase stays at 870, because more pairs need a term. |
| Screen pairs by blocks of rows | | | | | Pairs: 1,821 to 872 on p600, 875 to 685 on as600, 2,302 to 1,519 on as600u. |
| One parallel pass for entries above the safe surplus, with a tighter bound | | | | | 330 to 139 on as600, and 1,046 to 293 on as600u. It was serial. |
| Bound the miscounted triples by the overlap of a pair's terms | | | | | 1,761 to 326 on as600u. |
| Keep the generator advice | | | | | 214 to 34 on p600. |
| Keep at most 50,000 triples | 1,400 | 1,205 | 2,093 | 2,981 | On as600u, restoring them falls from 1,057 to 265, and the table from 689 to 549 KB. |
| Superpose pairs around a base shed that 80% of the singles have, and not only all | | | | | Not timed alone. One single without it had left 153,000 of 160,000 pairs of p600 to the screen. |
| Repair a single at half of its gap, and not at its limit | | | | | Rated grid: 821 to 563, and half the work for triples. None on the public grids. |

The screen and the two bounds changed no count of amendments or alarms on those four grids.

Before the last two rows, three alternated runs on an idle host, with 8 threads and new seeds, gave these wall times in ms:

| | as600 | p600 | ps600 | as600u | p600u |
| --- | --- | --- | --- | --- | --- |
| Release 0.2 | 1,998 to 2,149 | 1,329 to 2,100 | 2,911 to 6,256 | | |
| Steady, mean | 301 to 334 | 198 to 297 | 436 to 682 | 540 to 624 | 334 to 399 |
| After a line has opened | 332 to 386 | 325 to 412 | 478 to 576 | 502 to 757 | 439 to 571 |
| Cold | 775 to 875 | 645 to 770 | 766 to 873 | 839 to 994 | 597 to 770 |

## Singles: adjust, and review in turns

The options:

| option | outcome |
| --- | --- |
| Plan afresh, and prefer the old entry while it is as good | Not built. It saves no time, and an entry that fails changes as a whole. |
| Only add feeders | Not built. The entries ratchet up with the drift. |
| Review everything in the background, and merge | Not built. The merge must choose between two histories of each entry. A seventh of the reviews costs 30 ms in the table itself. |
| **Add, trim, and compare a seventh of the entries with a new plan** | 0.5 to 0.8% of the singles' MW is new in each table at rated size, and 1 to 6% on the public grids. |

The share of entries that change at all stays high, at 20 to 50%, and at 90% where a base shed moves. It is mostly one feeder. An early trip depends on the MW that two versions share, so I tuned for that.

| repair at | rated: changed entries, new MW, extra MW | as300 | a600 |
| --- | --- | --- | --- |
| the limit | 34%, 0.74%, -0.3% | 52%, 4.1%, +3.3% | 18%, 5.3%, -13% |
| **half of the gap** | 44%, 0.75%, 0.0% | 57%, 4.2%, +3.8% | 24%, 6.4%, -7% |

A kept entry can be cheaper than a fresh one, because the trim removes part of what the nesting has added. The other constants (3%, 2%, 30%, seven turns, one search a minute) are my first choice.
They met the bounds on MW, and were not varied.

What went wrong on the way:

- I first kept an entry for lost supply whenever it used the same zones. A feeder whose failed breaker had been cleared then never returned to it. It must now contain the fresh entry's prefix of the balance list.
- Entries inside the gap between target and limit leave less room to their pairs. On as600, 17,800 pairs have a term in a fresh table, and 25,000 in a kept one. The table grows with them.
- A repair added one feeder to a supply's entry between two overlapping events. The substations' bound on a top-up allowed for rounding only in the balance list, so the feeder came late, from the detector.
- A table with no triples first skipped the triples with an export too. The storm budget assures three events in any case, so that check stays.

## Triples: no proof survives a period

A proof is for one snapshot and one set of entries. I looked for a strict way to carry it to the next table, and built none:

| option | why not |
| --- | --- |
| Prove with a wider margin, which covers the drift until the next search | The singles are within 1% of their limits by design, and 4 s of drift takes about half of that. Nearly every triple with a shedding member would fail, or the singles would shed more. |
| Keep a list of the near-binding triples, relative to their largest member | It has millions of items, and needs a new search for each single that changes. 20 to 50% do. |
| Let the claim expire 10 s after the proof's snapshot | `verified` would then mean less than it does, for entries that have changed meanwhile. |
| Prove each published table afterwards | It needs the whole search in every period, and a second commit. |
| **Prove in the table if that is cheap. Otherwise claim nothing, and keep the amendments** | The share of tables with verified triples is 100% or 0%. Sampled triples are as secure as in a fresh table. |

The bottleneck is step 4 of `triple_search.hpp`: as600 evaluates 3 to 4 million triples exactly, of which 740,000 are insecure and only 7,000 get an amendment.
So the amendments matter for few triples, but those are the coupled ones, which are the likeliest.

At first the background ran the complete search. With 600 contingencies and units that took 46 to 69 s of CPU, and each change started it again, for a proof that no table could use.
Its budgets amend at most 500 triples for each contingency, which is under 1% of them above 550 contingencies. There it now checks only the coupled triples, unless the complete search is short.

The choice between table and background is made by counted work, so that a table does not depend on its host. The rated grid takes 0.25 to 0.65 million units, also after an outage and with units, and the bound is 1.5 million.
Without a charge for each pair's term, as300, p300 and a600 lay on both sides of it. They then proved their triples in 0 to 100% of the tables, at 3 s of CPU and 0.6 s on 8 threads.
I moved them to the side that is on time. `max_prompt_triple_work_count` is the one constant to raise on a faster host.

An overdue table used to alarm every pair whose triples it had not searched. It now verifies those pairs, and has the kept amendments.
With AC limits and units, p600 has 3,700 insecure pairs. Giving each a linear program after every change of the topology made the most urgent tables the slowest, so they get only the relief lists until their turn.

## Roofline

A steady table must prove every pair. With 600 contingencies, 35,000 to 50,000 of them are not cleared by superposition. Each needs its entry, about 40 blocks of five to ten vectors,
and one to three exact margins: about 3 us here, against perhaps 1 us at the bandwidth of the L2 cache. With the model of the grid (45 ms) and the encoding (35 ms), the floor is about 0.15 s of CPU.
as600 takes seven times that. By a count of one table's pairs:

| pairs of as600 | count | us each | ms |
| --- | --- | --- | --- |
| Cleared by superposition | 131,000 | 0.6 | 75 |
| Secure with no term | 19,100 | 3 | 60 |
| Secure with their kept term | 16,300 | 6 | 96 |
| Given a new term, after a failure or in their turn | 8,900 | 17 | 151 |
| A linear program | 203 | 290 | 59 |

The rest is spread over ten phases of 15 to 80 ms each. With 300 contingencies those fixed costs are most of the time, which is why the tenth is missed there.

# A faster AC check, and what the gain buys

**Problem.** One AC contingency took three times lightsim2grid's published time. case6515rte and ACTIVSg10k had no base solution, so they were never checked.
On case1354pegase (**P**), 4 of 543 verified combinations failed in AC. [ac-check.md](ac-check.md) has the first design.

## No base solution

I suspected the reactive limits, which never release a unit. A SciPy solver with the same limits solved both cases in five iterations when it started from the DC angles.
With every phase shift set to 0, the product solved them too. From equal angles, a shifter of low reactance carries many times its rating, and the one step
that was meant to find the DC angles was linearized there. The start is now a real DC power flow, from the same factorization code. case6470rte had the same fault.
All eleven MATPOWER cases that I tried, up to case13659pegase, now have a solution. case6515rte already imported as 5,348 substations.

## The solver

On ACTIVSg2000, 71% of the whole table's time was inside KLU: it ran its symbolic pivoting for every case, and scalar updates through index arrays after that.

| option | result |
| --- | --- |
| **2 x 2 blocks with fixed pivots, and a list of updates made once** | Chosen. One update is four lanes of one vector. The slack's dense column became one more solve, so the pattern is symmetric and any bus can be the reference. |
| A rational rotation in place of sine and cosine, and complex products with no test for infinity | Came with it, and was not measured alone. The former was 1.4% of the old profile. |
| Keep the factors while a step leaves 30% of the mismatch, not 10% | ACTIVSg2000: 4.2 factorizations and 15.0 steps, against 6.6 and 10.3. The time was within the noise. Dropped. |
| End each stage of the reactive limits at 0.5 MVA | P: 6.1 steps against 9.7, for about a tenth of the time. It changes which units reach a limit. Dropped. |

The [figures](../docs/figures.md#ac-check) have the times. A case of P takes 3.15 stages of limits, 3.8 factorizations and 9.7 steps. The factorization is now a fifth of the profile, and the solves and
mismatches are a third, so the next gain is in the number of stages. Release 0.2 needs KLU, so its package stays in the list for the upgrade test.

## Which combinations

I solved all 32,570 verified pairs of P, and 23,257 random verified triples. 558 pairs fail, and 104 of them *badly*: by over 2%, on voltage, or with no solution.
214 triples fail badly, and every one contains a failing pair, often one that fails only slightly. So no triple is solved, and the slight failures of pairs matter.

| pairs that are solved | number | failing pairs missed | of them badly | bad triples left |
| --- | --- | --- | --- | --- |
| The former screen | 553 | 414 | 33 | 62 |
| The 4,000 highest by superposition | 4,000 | 19 | 9 | 18 |
| The 8,000 highest | 8,000 | 11 | 8 | 17 |
| Superposition plus the smaller member's change is over 99.5% | 5,117 | 11 | 6 | 14 |
| That, and elements at most one branch apart | 5,454 | 5 | 1 | 5 |
| **That, the largest common changes of a flow, and voltages by the same rule** | 5,688 | 4 | 0 | 0 |
| All | 32,570 | 0 | 0 | 0 |

A larger budget for plain superposition does not help: it misses neighbors, whose interaction is the failure. With units, the chosen screen leaves 2 of 38,212 pairs and 6 of 19,112 triples failing badly.
About 0.4% of the verified triples of P are between 100 and 102%, with no failing pair. The screen was tuned on P; the figures use other samples.

It solves ten times as many pairs, so that stage takes longer than before, and 1% more of P's pairs are alarmed. An entry read every term of the table, which took longer than
its power flow until the terms of triples were left out. Radial lines were not solved at all, though their sets were verified; the main island that remains now is.

## Successive checks

A kept plan broke the check in a way that no single table shows. I ran tables and checks in turn on P with units, with 1% of slow drift, and solved every verified single of each table.

| design | singles over 100%; over 102% | entries that change in a table | lines that change units | stale results |
| --- | --- | --- | --- | --- |
| A table reviews its units, and each check starts from nothing (14 tables) | 34; 11 | 69 | 7 | 37 |
| Only the check tries other units | 1; 0, in five tables | 122 | **40** | 29 |
| It starts from its own previous units (24 tables, as below) | 4; 3 | 99 | 1.5 | 28 |
| It inherits its requirements, and linearizes them again even if they are met | 0; 0 | 119 | 2.0 | 14 |
| **It starts from its own previous feeders too, and a table prefers those** | 0; 0 | 48 | 2.0 | 5 |

Unchecked units look cheap because nothing has corrected them yet. The second row is two lineages: a check starts before the table that adopts its predecessor's result, so they alternate.
I then blamed the remaining changes on requirements with no slack, and 2% of slack changed nothing; it was the same alternation, of feeders. With no requirements at all, 34 entries change.

If a check takes three periods, 13 and 5 singles fail over 30 tables. Those that I traced were in three tables, where the table had dropped a base shed that the checked entries had. Their results are stale, so the table claims only `dc` for them.

# Why losses with units ended insecure

## Problem

30% of the episodes of `ras-simulate --mix units` ended insecure, all of them excused by an alarm. The guess was that a plant loses two circuits, and that a combination gets no further units.
Classifying the 663 episodes of seeds 510000 to 510039 showed that the guess explained only a third of the 194. In 102, the plant had lost *one* circuit, and its table armed no unit for it.

| cause | how it showed | change |
| --- | --- | --- |
| A search in a disturbed state erased the candidates | A search starts just after each event. It found no set for a line that was open, or whose units were out, and the tables after the return had none until the next search. | A search retains the sets that it cannot judge. |
| A unit that was back in service still used the cap | The cap was deducted until no event had come for 10 s, and once for each trip of one unit. | Only the units that are still out count. |
| No unit was armed in a table from just after a switching | Each output is distrusted until it has been sampled again, and a unit had to be trusted. | A sample that only predates the switching counts as a measurement. |
| Two circuits of one plant | Both trip the same unit, and the pair needs three. | Pairs get further units. |

| insecure episodes, on those seeds | of about 660 | MW shed |
| --- | --- | --- |
| Before | 194 | 57,562 |
| The first two changes, and units for pairs | 123 | 59,401 |
| Units that predate a switching too | 113 | 59,797 |

The first three changes were not measured apart. Of the 71 episodes that they secured, 27 had lost two circuits and 48 one; the other classes rose by 4.
[The figures](../docs/figures.md#unit-trips) have new seeds.

## Units for pairs

| option | judgement |
| --- | --- |
| Each circuit trips another unit, so that their union suffices | A pair needs three of four units, so each single would trip two. The common event would pay for the rare one. |
| The relief loop trips units | The entry bounds it, so it could trip none. |
| Named groups | An engineer would have to name every such pair, and a group only adds feeders. |
| **A line lists further units for each partner** | Chosen. The rule's union has one more source, so the balance, the cap and the commanded losses follow with no new case. |

The search is greedy: it adds the unit that removes the most of the worst overload for its cost, and then drops those that are not needed. It runs only for pairs that feeders cannot secure.
It needs the flows of every unit, which a table with a deadline cannot afford on a large grid. There it runs with the background search for triples, and each table only verifies the result.

The proof of the triples bounds each member's units separately, so it cannot cover these pairs. They stay outside it, and their triples are alarmed as before. The proof that no three events shed too much does cover them.

| 300 contingencies, every unit registered | pairs with units | verified | their mean customer MW, before and after | CPU s of a cold table |
| --- | --- | --- | --- | --- |
| ACTIVSg200, stressed | 2 | 2 | 19; 38 | 1.4; 1.6 |
| ACTIVSg2000 | 88 | 77 | 22; 2 | 8.4; 9.4 |
| stressed | 2 | 2 | 459; 105 | 9.9; 13.5 |
| case1354pegase | 11 | 11 | 25; 15 | 25.3; 23.7 |
| stressed | 4 | 4 | 209; 124 | 18.4; 17.4 |
| case2869pegase | 40 | 34 | 80; 9 | 36.3; 46.0 |
| stressed | 2 | 2 | 616; 7 | 22.7; 22.7 |

The times are single runs on a busy host. No verified pair failed in the oracle's DC power flow, nor in AC on the cases as published. Customer MW mostly falls, because such a pair no longer sheds a partial relief.
On these grids the gain is small: 0.2 to 21% of the alarmed pairs.

## What remains

- **The cap.** Half of the seeds have one of 6 or 7.5% of the load, and the three plants need 8.5%.
- **The bounds for a failure.** Three units of the largest plant are 15% of the load. If its substation failed, the shed for them would take the frequency over its limit, so its pairs stay alarmed.
- A plant that has lost all three circuits, a plant whose substation is down, and a step of the load.
- The first table after every controller has restarted armed no unit in one seed. The cause was not found.

## A jammed unit

The cheapest sufficient unit is usually the smallest, so every replacement exceeds the entry by more than P5 allows. Choosing entries that have a replacement would trip more for every event, to cover a rare failure.
`allows_relief_beyond_entry` now lifts that bound for units, as it does for load. By default the overload is alarmed.

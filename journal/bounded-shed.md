# A bounded shed

## The problem

The calculation secured every case that a linear program could. On case1354pegase one line armed 32,445 MW of
73,060, and was `verified`. Nothing modelled over-frequency, so no test could fail. The safe surplus, which takes the
frequency to nominal + 3%, is 1,081 MW on Bivarra, 2,352 MW on stressed ACTIVSg2000 and about 11,500 MW on pegase.

## Unions

| option | result |
| --- | --- |
| Cap each single at a third of the safe surplus. | Not built. It alarms singles that fit with any two others: 1,008 of 2,352 MW on stressed ACTIVSg2000. |
| Let the entry rule cut the third event. | Not built. A `verified` triple must not depend on the order of its events. |
| Search for excessive sets, and trim their largest member. | Chosen. |

The first bound on a set's load, the sum of its singles and its balance level, counts a large loss twice, so it
clears no triple that has one. A single is therefore described as a prefix of the balance list plus the rest. With
that, the search takes under 0.5% of a rated table's time.

Wrong guesses:

- **That trimming relief is always enough.** The rule takes two entries in one segment to overlap. If their deficits
  were placed on different feeders, it sheds extra, and a random-state test found singles cut below their deficit to
  compensate. Such a single now falls back to the list's own order first.
- **That only a shed makes a surplus.** On pglib's case793_goc, two lines that isolate load and a third with a large
  entry reached 51.51 Hz. The oracle found it only once its search simulated the splitting pairs. Cuts of up to three
  lines are now listed by labelling the cycle space, in 0.2% of a table's time. The worst triple there is 51.40 Hz.
- **That the generated grids needed no change.** With four zones, one line's relief was a third of the safe surplus,
  and 1,859 of 2,324 sets were rightly alarmed. The generator now scales its overloads down below 12 zones.

## The minimum relief

A cost limit does not keep a single weak feeder out. Making a feeder eligible once it relieves any overloaded branch
lets the program use it for another: the oracle's first program did that on pegase's line 105, through a branch that was
2.8 MW over its limit. So relief under 5% has a coefficient of 0. Alone, that made the program buy feeders for branches
that the shed had relieved anyway. Crediting that relief to the requirement took pegase's largest entry from 5,951 to 4,744 MW.

## The amount

The total shed of the singles, less one feeder each, over the oracle's minimum:

| grid | at first | with the three changes below |
| --- | --- | --- |
| ACTIVSg2000 | 1.42 | 0.92 |
| case1354pegase | 1.31 | 1.09 |
| pglib case500_goc | 1.15 | 1.04 |

They were made together. The gap between limit and target shrinks where it costs over 7%: it was most of a 104 MW optimum
on ACTIVSg2000, where 16 MW reach the limit. The common shed for a nearly full branch aims less far: on pegase it was 46 MW in each of 258 entries.
And an entry takes that shed only if it still helps after the outage. The price is more alarmed triples: 134,896 became
170,370 on stressed ACTIVSg2000. The same survey found that a series capacitor was taken for a bridge, which alarmed 13 securable lines of case1888_rte.

## Governors at capacity

The frequency model clamps each unit. Flows are harder, because the proof for triples needs a linear slack.

| option | result |
| --- | --- |
| A second dispatch, verified like the first. | Not built: twice the time. |
| A fixed margin for all sets. | Not built: lines would shed for a deficit that they do not cause. |
| A piecewise linear correction in the set's lost supply, added to its margin where it raises a flow. | Chosen. Its slopes extend the existing bounds. |

The correction is computed with the lost unit still among the governors. That error is of second order. With half or all
units at capacity on a 48-substation grid, the oracle's exact flows found no unalarmed overload in 469 sets.

## Base overloads

They alarmed every set, so a real grid had no claim at all. The branch now gets a published limit just above its flow.
Narrowing that room from 2.2% to 1% for branches still within their rating was in the same change as those above, and pegase's
alarmed singles rose from 40 to 55. The oracle secures none of them.

## A single gave way to its pair

On the grid of `tests/upgrade`, a line needs three 50 MW feeders, and the safe surplus is 171.5 MW. Live tables armed 0 or 50 MW
and alarmed it. The first guess was that 150 MW exceeded the bound. The second was that the line's reserve was too much for its
pair with an import. Both were wrong: the pair needs 300 MW against a limit of 360, but it shed 400 or 450.

The cause was the segments. The rule knows how much of a segment an entry sheds, but not which feeders, so it assumes the
first ones. A segment was a zone, here half of the grid. Meter noise made the entries choose other feeders, and the list then shed
their amount a second time. `ras-arm` never showed it, because its equal loads choose the first feeders.

| segments | alarmed singles of 1,000 | mean pair, MW | mean pair on 60 substations, MW | rated common section |
| --- | --- | --- | --- | --- |
| one for each zone | 25 | 123.5 | 156.3 | 3.7 KB |
| about 256 | 0 | 107.2 | 151.6 | 4.3 KB |
| about 900 | 0 | 107.2 | 151.2 | 4.9 KB |
| at least 128, with finer units (chosen) | 0 | 107.1 | 151.7 | not measured alone |

The first two columns are for 100 of the simulator's 20-substation grids. The oracle could secure all 25 singles. Each of those grids
still alarms one pair, which the oracle cannot secure either. On the five large grids the mean shed of random triples fell by under 0.3%.

The trim also had the wrong order. What serves only combinations now gives way before a single does:

- A reserve is dropped if that alone removes the excess, and the line's sets with a deficit are alarmed.
- The loss that the rule counts is lowered before the single's own entry is. In `docs/examples`, two trips of the one import would have
  opened every feeder, and the trim for that repeat had alarmed the single.

That example showed one more fault. Rounding took a 180 MW feeder, found that the next one exceeded the bound, and stopped 73 MW
short, although a 260 MW feeder of another zone fits. An entry of up to 12 feeders that exceeds its bound now tries each other feeder
in place of some of its own.

Not every such alarm is needless. A 600 MW grid whose line needs four 25 MW feeders would reach 51.69 Hz with them.

## Relief that secures nothing

Such relief is limited to a quarter of the safe surplus, which keeps room for other sets' terms. So that line got one feeder and stayed at
125%, although three leave 102%. A second pass now runs once every union fits. It extends each insecure single up to its frequency
bound, with effective feeders only, and then trims those extensions and nothing else. No securable single can therefore lose anything.
The pass is skipped if the first one left an excessive set.

| least relief for each MW added | case793_goc: armed for its 79 insecure singles, MW | their shortfall, MW | alarmed pairs | case300_ieee: armed for 32 | shortfall | alarmed pairs |
| --- | --- | --- | --- | --- | --- | --- |
| no second pass | 27,972 | 6,908 | 1,043 | 10,784 | 4,566 | 265 |
| about a half (chosen) | 29,376 | 6,775 | 1,069 | 11,529 | 4,457 | 273 |
| about a quarter | 32,013 | 6,607 | 1,041 | 11,758 | 4,426 | 272 |

Both thresholds arm 75 MW on the 600 MW grid. The chosen one changes none of these figures on pegase, stressed ACTIVSg2000, case1888_rte or
case2383wp_k. A quarter sheds 16 MW for each further MW of shortfall on case793_goc. The program adds up the relief of all overloaded
branches, margins included, and the reported shortfall falls by much less than half of the added load. That difference was not examined.
The price is 3% more alarmed pairs on those two grids, because a pair's term leaves room for the largest third single.

## A shortfall with no MW

`shortfall_mw` above 0 was also the flag for an insecure entry, so a violated margin or a low nadir showed 0.1 MW. Showing the
margin's excess instead would have made the figure jump at the rating, and a split or a voltage has no such figure. An entry now has a
separate cause, and the MW may be 0. An overload that only the AC check finds had shown 0, and now shows its excess.

# Most pairs need no power flow

## Problem

A steady table at the target size proves 180,000 pairs, which took half of its CPU time. The earlier filter cleared a pair only if its entries were disjoint and tripped no unit.
That was 74,000 pairs of stressed ACTIVSg2000, and 11,000 of case2869pegase, where 70% of the singles share a base shed. Each other pair took 1 to 1.7 us in the block screen, in a dozen functions of equal weight.

## Options

| option | outcome |
| --- | --- |
| Tune the screen | Not built. I estimated a factor of 1.6, from a dozen separate changes. |
| Carry a pair's verdict to the next table | Not built. 25 to 70% of the single entries change in each table, and I found no strict bound on the change of a margin. |
| Evaluate exact margins for 16 pairs at once | Not built. It needs each partner's drift by zone and row, and each unit's response at eight imbalances. |
| **Exact flows and a bound on the margin, for 16 pairs at once** | It clears 93 to 98% of the secure pairs. |

## Proof

Let a and b be singles that share no unit, of which neither loses a unit of the other, and whose pair does not reach the balance list. Its entry is then the union of theirs.

**Flows.** G is a single's change of a flow vector, C its outage column, e its element row, and O the effect of the feeders that both have. The transfers change by

    dt(a) = G(b)[e(a)] - O[e(a)] + C(b)[e(a)] * dt(b)

and the same with a and b exchanged. The flows are then exactly `base + G(a) + G(b) - O + dt(a) C(a) + dt(b) C(b)`.

**Margins.** Drift and the governors add a vector U to the rows before the outages, and the margin of row r is a seminorm of `U[r] + T(a) C(a)[r] + T(b) C(b)[r]`, with `T(a) = U[e(a)] + C(b)[e(a)] T(b)`.
The pair's U differs from that of a alone in three ways:

1. The feeders that only b has no longer drift. That is at most the largest drift times P(b), the sum of the magnitudes of the effects of all feeders of b.
2. The units of b neither drift nor respond. `UnitEffects::bound_error` covers that. With the first item it is A(b).
3. The imbalance differs by d. The response is piecewise linear in it, with a slope of at most K(a): that of the capacity effect, plus that of the units of a.

By the triangle inequality, the pair's margin is at most

    margin(a)[r] + A(b)[r] + d K(a)[r] + |C(a)[r]| (A(b)[e(a)] + d K(a)[e(a)] + |C(b)[e(a)]| |T(b)|) + |C(b)[r]| |T(b)|

and `|T|` is bounded as in the block screen. The first term is exact, and it is nearly all of the margin.

**The other rows.** With `|O| <= (P(a) + P(b)) / 2`, the loose bound on flow plus margin is the mean of one term for each member. A row is secure if both terms are within its limit.
Each term is linear in `|dt| + |T|` of its own member, so each single lists its rows in the order in which that sum exposes them. A pair that needs more than the list has goes to the screen.

## Results

I expected 60 listed rows for each single. They are 6 to 8, and half of them apply to every pair.

| pairs of one steady table, with 600 contingencies and units | cleared | insecure without a term | secure, but left to the screen |
| --- | --- | --- | --- |
| ACTIVSg2000, stressed | 153,200 | 24,300 | 2,200 |
| case2869pegase | 145,400 | 25,700 | 8,600 |

Of the last number, 6,800 are pairs of two lines with units, which probably share one. A patched build checked every cleared pair of 17 tables of each of four grids with the screen, in the dip after three losses too, and none was insecure.
`PairFilterTest.ClearsMostSecurePairsAndNoOther` does that for a million random pairs around their limits, and fails for 12 of 14 terms and conditions that I removed in turn.
It misses the rows that only a changed transfer exposes, and the loss of a partner's unit. The bound P requires every armed feeder to have a positive load. [The steady table](steady-table.md) has the gain in time.

A pair that had a term keeps it until its review, even if the filter clears it. Dropping those 3,000 to 10,000 terms at once saved 3 to 5% of the CPU time and 1 to 3% of the table's size,
but the deltas of ACTIVSg2000 grew by 5 to 7%.

The search for closely coupled triples used to skip a neighbor whose pair the filter had cleared. It now takes the nearest ones in any case, so that a better filter amends no fewer triples.

# Which feeders a single entry takes

## Problem

With exact optima for the singles, close sets on the generated grid shed 1.44 times the linear
program's minimum at p95, against a goal of 1.25. Given their subsets' entries they were within 5%,
so the excess was all in the unions. Two circuits into one zone each took the feeders nearest to
their own corridor, and together shed the sum where one set of feeders would have served both.

My first reading was that monotonicity makes this unavoidable. A lower bound for any monotone rule
is the largest minimum over a set's subsets. On the generated grid that bound is 1.00 times the
set's own minimum at p95, so I was wrong there. On the stressed public cases it is 2.6 to 9 times,
because a second outage often removes the need for the first one's shed: no rule that cannot undo a
trip can meet the goal there.

## Options

Each adds a cost that rises through a zone's feeders, times a weight. Ratios are median / p95
against the SciPy linear program, on the first generated grid.

| option | singles | close sets |
| --- | --- | --- |
| weight 0.25 everywhere | 1.02 / 1.08 | 1.05 / 1.44 |
| weight 1 everywhere | 1.07 / 1.20 | 1.06 / 1.26 |
| weight 2 everywhere | 1.07 / 1.23 | 1.07 / 1.19 |
| singles: weight 2 if within 1.22 of the optimum; lists 0.25 | 1.07 / 1.19 | 1.06 / 1.30 |
| singles: weight 2 if within 1.25; lists 2 | 1.07 / 1.20 | 1.06 / 1.23 |
| singles: weight 2 if within 1.35; lists 1 | 1.07 / 1.23 | 1.06 / 1.21 |

Weight 2 everywhere is simplest, but it outweighs the operators' priorities between zones, and on
case1354pegase it raised the singles' p95 from 1.07 to 1.27. So a single is first solved exactly,
which fixes its zones, and is then solved again within them with weight 2, or else 1. The result
is kept if it is within 1.3 of the optimum. Lists use 1.5. That p95 is then 1.15.

The cost is real: the typical single event sheds about 5% more, so that the worst overlapping
events shed about 15% less.

## Only a core in the common order

I took that trade-off for inherent. To check, I solved one linear program for each zone, over its three
corridors' singles, pairs and triple together, with each entry containing its subsets'. Amounts are
continuous, and ratios are to each set's own minimum.

| method, 40 zones of the first grid | singles | pairs | triples |
| --- | --- | --- | --- |
| each single at its optimum | 1.00 / 1.00 | 1.35 / 1.51 | 1.59 / 1.76 |
| common order, weight 2 | 1.08 / 1.24 | 1.04 / 1.11 | 1.04 / 1.11 |
| common order by the least relief over the three | 1.08 / 1.18 | 1.04 / 1.10 | 1.04 / 1.08 |
| a discount on the buses of the pairs' optima | 1.00 / 1.15 | 1.29 / 1.51 | 1.37 / 1.55 |
| a discount on the neighbors' buses, two sweeps | 1.06 / 1.19 | 1.02 / 1.14 | 1.03 / 1.18 |
| joint optimum | 1.03 / 1.10 | 1.04 / 1.09 | 1.04 / 1.06 |

So there was room, and none of the cost heuristics found it. Relief is a plateau with a peak at each
corridor, and a pair needs only about half of its singles to overlap. An entry can thus take a core
from the common order, and still keep its own peak. In the product, against the bare program:

| share of the entry in the core | singles | pairs | triples |
| --- | --- | --- | --- |
| none | 1.15 / 1.29 | 1.19 / 1.60 | 1.16 / 1.61 |
| 40% | 1.18 / 1.33 | 1.19 / 1.37 | 1.14 / 1.34 |
| 55% (chosen) | 1.20 / 1.35 | 1.17 / 1.35 | 1.12 / 1.31 |
| 70% | 1.22 / 1.37 | 1.16 / 1.36 | 1.12 / 1.31 |
| all, as before | 1.26 / 1.38 | 1.18 / 1.44 | 1.13 / 1.31 |

By itself, the core saves a typical single 4% and costs the combinations nothing. It does little on
the public cases, whose zones are too large for one order to mean much. Thresholds of a relief list in
units of 0.2% of the limit, and not 1%, saved triples 0.7% for 2 to 10 KB; the unit is now 0.5%. The
lists' weight is 1: at 0.3, pairs gained 2% and triples lost 2%.

## Rounding

On ACTIVSg2000 a feeder averages 11 MW and many entries are a few feeders. Closing the last gap
with the cheapest single feeder gave 1.087 / 1.53. Trying a cheaper replacement for each feeder of a
small entry gave 1.047 / 1.39. Allowing replacements from any zone was slightly worse (1.052 / 1.41)
and spreads an entry over more sections.

## Stability between versions

The order depends on sensitivities, priorities and bus numbers, not on measured load. After 0.4% of
drift, the union of a single's old and new entries was 1.05 to 1.07 times the larger one. So the
calculation takes no previous table, and is a pure function of one snapshot.

## Degraded and unmeasured feeders

The plan was never to arm a feeder at a degraded substation, and to credit what its default sheds.
But a substation that recovers between the snapshot and the event uses the new table, sheds
nothing, and leaves the credit unpaid. The table now arms exactly the credited feeders. With a third
of the substations degraded, the test for this sees over 125% of the required MW without the credit,
and within 3% with it.

Feeders with bad telemetry were at first not armed at all. With every value NaN that gave an empty
table, which is worse than the default. They are now armed last, at an estimate.

# Branch margins

## Problem

Single entries on the generated grid shed 1.25 / 1.45 times a linear program with no margin (median /
p95), against a goal of 1.10 / 1.25. The margin was 2% of each branch's exposure with no outage, and I
expected it to be mostly waste.

Figures here are from a scratch program: 300 singles and 600 close sets, the bare SciPy program, and
300 draws of the simulator's drift phases for each set, linearized. "Overloads" is the share of draws
above a rating when the table is 10.2 s old. "Pooled" counts each close set three times. The current
figures are in `docs/figures.md`.

## Where the excess was

| generated grid, seed 1 | singles | pooled |
| --- | --- | --- |
| margin 2% | 1.25 / 1.45 | 1.17 / 1.39 |
| margin 1% | 1.17 / 1.31 | 1.13 / 1.30 |
| margin 0.1% | 1.08 / 1.23 | 1.08 / 1.25 |

A corridor is overloaded by 8 to 18% of its flow, so each 1% of margin costs a single about 9% more
shed. The margin was two thirds of the excess, and the [feeder order](feeder-order.md) most of the
rest. Entries for the balance are within a feeder of the program.

## Wrong guess: the margin was too large

| old margin | singles: overloads, worst | close sets | singles at any faster drift |
| --- | --- | --- | --- |
| generated | 0.15%, 100.2% | 0.45%, 100.9% | 18%, 102.5% |
| stressed ACTIVSg2000 | 1.5%, 112% | 2.5%, 115% | 15%, 135% |
| stressed case1354pegase | 0.57%, 104% | 0.67%, 105% | 13%, 116% |

It was too small. A zone's load moves by up to 1.15% in 10 s. Where local units supply 40% of the
zone, that is 2% of the import. Exposure was also taken before the outage, which can multiply it. And
nothing followed a faster drift.

That gives a lower bound. A table that is secure for 10 s must cover at least the one zone that moves
each branch most. A linear program with only that allowance sheds 1.10 / 1.19 times the bare one on
singles, before any rounding. No secure table meets the goal against the bare program at this drift.
The oracle now uses this program, in place of one that copied the product's margins.

## Options

Each cell is the singles' median ratio, the alarmed close sets of 600, and their overloads.

| option | generated | stressed ACTIVSg2000 | stressed case1354pegase |
| --- | --- | --- | --- |
| old | 1.25, 0, 0.45% | 1.49, 51, 2.5% | 1.33, 86, 0.67% |
| A. worst exposure over all outages, gap 0.3% | 1.26, 0, 0 | 1.81, 490, 0 | 1.47, 368, 0.01% |
| B. only outages that load the branch, gap 0.3% | 1.26, 1, 0 | 1.67, 468, 0.09% | 1.42, 362, 0.03% |
| B, gap 1% | 1.32, 0, 0 | 1.81, 87, 0.01% | 1.52, 87, 0.004% |
| B, limit at 60% of the margin | 1.24, 0, 1.9% | 1.62, 72, 0.31% | 1.38, 86, 0.28% |
| C. two multiples, a gap for each branch, a single's own target; limit capped at 4 drifts | 1.26, 1, 0.002% | 1.61, 56, 1.4% | 1.40, 86, 0.10% |
| C, capped at 12 drifts, with the new feeder order (chosen) | 1.20, 2, 0.03% | 1.59, 63, 0.24% | 1.36, 86, 0.10% |

- **The gap** between target and limit looked like free savings. But a single at its target plus any
  distant contingency then needs a pair term, the budget runs out, and most close sets are alarmed.
  So the gap grows with the number of contingencies that reach the branch. At 0.3% the generated grid
  still had about 7,500 triples to amend, against 1,500, and alarmed most of them. It is now 0.4%,
  with a budget of 50 triples for each contingency and not 20. That cost a third more CPU time.
- **Caps.** Three branches of the public cases can drift by 26 to 52% of their rating. With no cap,
  many unrelated contingencies shed for them: the singles of ACTIVSg2000 added up to 73,000 MW, against
  31,000 before and 42,000 now. I attribute the remaining overloads there to the caps and to 2.5
  standard deviations, but did not separate the two.
- **Security cost shed on the public cases.** Their ratios are worse than before, and their overloads
  6 to 35 times rarer.

Rejected on paper:

- **Forecasting the sign of the drift.** The simulator's sinusoid is predictable, but real load over
  10 s is not. A linear forecast still needs 0.76% for the curvature where the bound is 1.15%, and
  the zones at the worst phase, which set p95, gain nothing.
- **Entries that grow with the table's age.** A healthy scheme needs only 3.4 s, a third of the
  drift, and this is the one design that could meet the goal against the bare program. But an entry
  would no longer depend on the set alone, and every node would have to agree on the age.

## Measuring the drift

A feeder's change over one table period is about as large as its noise, so the meter follows zones.
Each zone's index is chained from the feeders that are measured at both ends of an interval, so a trip
is no drift. Sampling at the snapshots would alias a drift of 6.3% a second to nothing, hence 0.35 s.

- A load step would count as drift for a minute, so outliers are dropped. The first version compared
  each change with the median of the whole minute. A unit test showed that it then dropped fast drift
  as well, whenever half of the minute was calm. It now uses the 15 nearest changes.
- At 2% a second, the full swing takes 3 s and meets ordinary events. Two of 9,000 generated cases
  reached 100.3%, so a change within 3.4 s counts 1.25 times.
- The setting stays a floor of 1.2%. A lower default would save shed on a steady grid, but a
  controller that has just started has measured nothing.

## On running systems

Twenty-four clusters of 120 substations each played three random contingencies: six seeds with every
controller killed 6.3 s earlier, and six each at 0.5, 2 and 10% a second. The highest loading was
99.1%. The deterministic simulator checked branch ratings in 20,502 episodes at the default drift, with
no overload. On 100 generated grids, the largest entry had 979 to 1,025 feeders, and two grids alarmed
any set (10 and 14).

On fresh seeds the pooled p95 against the drift program was 1.22 to 1.26, where 400 close sets had
suggested 1.19 to 1.21. The smaller sample gave the singles too much weight.

## A margin for each set

The margins above left 27 of 37,265 public cases overloaded with no alarm, at the default drift and a
table age of 3.4 to 10 s. Sixteen tables give too few overloads to tell causes apart. So a scratch
program computed each set's exact response to each zone and feeder, and drew 20,000 sets of phases.

I expected the caps to be the cause. They mattered on one branch, which gave a third of one grid's
overloads. The rest had two other causes:

- **The margin belonged to the branch.** It was the worst over single outages, and two outages can
  expose a branch to far more load. One triple had 0.93 standard deviations of room, and overloaded in
  19% of the draws. Bivarra had such a pair too (4.4%), which the 16 tables had missed.
- **The multiples were small by design:** 1.7 standard deviations at the limit, and 2.5 at the target.

| option | outcome |
| --- | --- |
| Larger multiples, and no cap | Not built. It leaves the first cause, unless every single pays for the worst triple. |
| Alarm the sets that the margin does not cover for 10 s | Not built. It needs the same exact margins, and would alarm singles that a shed can secure. |
| The sum over all zones and feeders | Not built. Thousands of feeders never peak together, and their part alone would be about 18% of the rating on one branch. |
| **The worst change within a box and a ball, for each set** | Chosen. |

The box is each zone's drift, and the ball a root sum of squares of 2.5. A flow that one zone dominates,
as on Bivarra, then gets that zone's full drift and little more. One that many zones move gets 3.5
standard deviations. The set is convex, so a margin is subadditive. That is what let the proofs stay:
each level of the triple search takes the exact margin of the members that it has fixed, and the others'
drift widens intervals that it had already. The exact margin also counts that shed load no longer
drifts, which can raise it, and that units follow the total load, which the old one left out.

Each cell is the chance of an overload at 10 s, for singles, pairs and triples, and then the pooled
median against the bare program.

| grid | margin for each branch | for each set |
| --- | --- | --- |
| Bivarra, seed 1 | 0, 2e-4, 6e-7; 1.15 | 0, 0, 0; 1.16 |
| ACTIVSg2000 | 1e-5, 1e-3, 2e-3; 2.09 | 0, 0, 0; 2.47 |
| stressed | 5e-4, 3e-3, 3e-3; 1.62 | 0, 3e-7, 3e-7; 1.84 |
| case1354pegase | 3e-6, 4e-4, 1e-4; 1.47 | 0, 0, 0; 1.52 |
| stressed | 2e-4, 1e-3, 1e-3; 1.46 | 0, 0, 1e-7; 1.59 |

It cost 20 to 60% more CPU time. A gap of at least 15% of the margin took most of that back on stressed
ACTIVSg2000 (8.3 to 5.8 s, and 314,000 to 193,000 listed sets), for 1% more shed.

### A branch that drift alone can overload

With no cap, this case needs an answer. My first was `base_overload`, which alarms every set. The
nominal snapshots never showed it, but on stressed ACTIVSg2000 one branch drifts between 57 and 87% of
its rating with a margin of about 22%, and half of the drifting tables alarmed everything. A shed of
about 50 MW relieves it, so now every entry takes that shed, and only a branch with no cheap relief is
a base overload.

That state also follows most line outages on Bivarra, whose shed leaves a branch at its target. Every
entry then shared a feeder, no pair was disjoint, and a table for 1,000 contingencies took 9.0 s of CPU
and not 2.8. One shed for all entries, which the pair filter counts as part of the base, takes 3.3 s.

The published ACTIVSg2000 has a generator transformer at 98.9% at peak load, which no shed relieves. Its
local default was accepted by 0.06% before, and now alarms every set.

On new seeds, `verify_drift.py` then found no overload in 198,546 cases at three rates of drift, where
there had been 172. The highest loading was 99.8%. One set of ten is insecure on each of the three Bivarra
seeds, at 106% on the first. It is `unverified`, and was at 109% with the old margins.

## What the excess consists of

Each row removes causes from the product, with temporary switches, on 300 singles and 600 to 1,000 close
sets. A cell is the singles' median, and then the pooled median / p95, against the bare program. The
public cases' p95 is infinite or above 100 in every row, because of monotonicity.

| variant | Bivarra, seed 1 | stressed case1354pegase | stressed ACTIVSg2000 |
| --- | --- | --- | --- |
| the product | 1.224; 1.157 / 1.340 | 1.48; 1.59 | 1.85; 1.86 |
| a ball of 2.2 | 1.222; 1.153 / 1.335 | 1.44; 1.56 | |
| a ball of 1: about one zone | 1.200; 1.144 / 1.313 | 1.32; 1.40 | 1.52; 1.57 |
| no gap between target and limit | 1.196; 1.145 / 1.317 | 1.38; 1.50 | 1.62; 1.74 |
| both | 1.172; 1.136 / 1.300 | 1.23; 1.31 | 1.37; 1.47 |
| no common feeder order | 1.176; 1.173 / 1.650 | 1.46; 1.58 | 1.79; 1.83 |
| a drift of 0.1% | 1.087; 1.084 / 1.210 | 1.15; 1.21 | 1.27; 1.35 |
| that, and no gap | 1.050; 1.073 / 1.206 | 1.05; 1.13 | 1.15; 1.25 |
| that, and no common order | 1.018; 1.067 / 1.462 | 1.04; 1.10 | |

So a Bivarra single's 22 points are: 12 for one zone's drift, 2 for the other zones and the feeders, 3
for the gap, under 1 for rounding, and 5 for the common order. In the pooled median, drift is about 7 of 16
points, the gap 1, and the unions with their common order 7.

Nothing here was worth removing:

- Even the row that is unsafe and has no gap misses 1.10 / 1.25. The goal is met only on a steady grid.
- With no gap, Bivarra gains 1%. The public cases list two to three times as many insecure triples and
  take 1.5 to 2 times as long, and stressed ACTIVSg2000 alarms two singles.
- Exchanging feeders in entries of up to 200, and not 12, took singles to 1.197. I took that for better
  rounding, but it undoes the common order: the pooled p95 rose to 1.56.
- A core of 45 or 65%, a weight of 1 for it, finer list thresholds and a list weight of 0.3 each moved
  the pooled median by under 0.01, and none improved the p95.

## The independent check, grid by grid

### Method

`tests/oracle/` judges arming tables with Python code that shares nothing with the product: its own
entry rule, a SciPy power flow factored afresh for each case, SciPy's integration of the
frequency model, and HiGHS linear programs. It reads the JSON that `ras-grid` and `ras-arm` print.
The AC check and the local default have their own results.

```sh
/usr/bin/python3 -m pytest tests/oracle     # a subset; part of make test
tests/oracle/verify_arming.py --grid-directory MATPOWER_CASES --seed 81 \
  --case PGLIB/pglib_opf_case{2383wp_k,1888_rte,793_goc,300_ieee}.m
```

The script prints the tables below, in about 12 CPU minutes. They depend on the seed, not on the hardware. Nothing was
tuned on these seeds of Bivarra. Faults were found and fixed on the public cases, except on case300_ieee.

### Highest frequency

In Hz, whether or not the set is alarmed; the limit is 51.5. The oracle ranks every single, every pair and every triple
with a term by its surplus, repeats included. It improves the worst triples by exchanging members, and simulates the
highest, and those that split the grid. A *storm* is any prefix of ten random sequences of 40 events on one table.

| grid | single | pair | triple | storm |
| --- | --- | --- | --- | --- |
| pglib case2383wp_k | 50.11 | 50.45 | 50.79 | 50.46 |
| pglib case1888_rte | 50.08 | 50.29 | 50.37 | 50.02 |
| pglib case793_goc | 50.59 | 51.12 | 51.39 | 51.00 |
| pglib case300_ieee | 50.55 | 50.99 | 51.38 | 50.72 |
| ACTIVSg2000 | 50.04 | 51.09 | 51.24 | 50.46 |
| ACTIVSg2000-stressed | 50.60 | 51.06 | 51.41 | 50.77 |
| case1354pegase | 50.45 | 50.93 | 51.40 | 50.79 |
| case1354pegase-stressed | 50.61 | 50.94 | 51.40 | 51.04 |
| bivarra-81 | 50.10 | 50.19 | 50.28 | 51.10 |
| bivarra-82 | 50.10 | 50.19 | 50.28 | 51.12 |
| bivarra-83 | 50.10 | 50.19 | 50.29 | 51.12 |

### Singles

The reference is a DC linear program with the table's costs, margins and
bounds, so this and the next section judge `ras-arm --dc-only`. *Overloaded already* counts branches.
An alarmed single is *securable* if the program secures it within 80% of the bounds, and *trimmed* if that shed would take
a pair or triple over 90% of its safe surplus. The last column is the total over the singles that are not alarmed, less
the largest feeder of each, over the program's total.

| grid | overloaded already | alarmed | trimmed for a union | alarmed, securable | shed / minimum |
| --- | --- | --- | --- | --- | --- |
| pglib case2383wp_k | 1 | 4 | 0 | 0 | 0.99 |
| pglib case1888_rte | 20 | 4 | 0 | 0 | 0.96 |
| pglib case793_goc | 21 | 79 | 2 | 0 | 0.92 |
| pglib case300_ieee | 9 | 32 | 1 | 0 | 0.98 |
| ACTIVSg2000 | 0 | 0 | 0 | 0 | 0.92 |
| ACTIVSg2000-stressed | 0 | 7 | 6 | 0 | 1.02 |
| case1354pegase | 8 | 55 | 0 | 0 | 1.09 |
| case1354pegase-stressed | 0 | 0 | 0 | 0 | 1.03 |
| bivarra-81 | 0 | 0 | 0 | 0 | 0.93 |
| bivarra-82 | 0 | 0 | 0 | 0 | 0.94 |
| bivarra-83 | 0 | 0 | 0 | 0 | 0.94 |

### Security

The sets are every single, 400 random pairs, 400 random triples, and 400 pairs and triples that load the same branches.
A set is *secure* if every branch is within its rating, and the frequency stays between the first under-frequency
stage and the upper limit with the shed 150 ms late. An alarmed set is *over a limit* if it is insecure, violates a margin
or splits the grid. The others mostly contain an alarmed single whose overload another member removes.

| grid | sets | alarmed | of those, over a limit | insecure, not alarmed |
| --- | --- | --- | --- | --- |
| pglib case2383wp_k | 1500 | 111 | 108 | 0 |
| pglib case1888_rte | 1500 | 143 | 143 | 0 |
| pglib case793_goc | 1500 | 851 | 843 | 0 |
| pglib case300_ieee | 1500 | 398 | 389 | 0 |
| ACTIVSg2000 | 1500 | 42 | 39 | 0 |
| ACTIVSg2000-stressed | 1500 | 151 | 149 | 0 |
| case1354pegase | 1500 | 597 | 566 | 0 |
| case1354pegase-stressed | 1500 | 88 | 85 | 0 |
| bivarra-81 | 1500 | 0 | 0 | 0 |
| bivarra-82 | 1500 | 0 | 0 | 0 |
| bivarra-83 | 1500 | 0 | 0 | 0 |

### Drift

`tests/oracle/verify_drift.py` computes tables from snapshots with random phases of drift, meter noise and sample
ages, at 1, 2.5 and 10 times the default drift. It then solves singles and close sets with the loads at seven ages of
the table, up to 10 s, and fails if one that is not alarmed exceeds a rating. `make test` runs a subset.

A margin covers any six zones at their extremes, but not all of them at once.
With independent phases, a linearized estimate puts the chance of an overload at under one in a million
for each case.

### The margins and targets that were checked

A table is used for up to 10 s after its snapshot. A margin is how far the loads can move a branch's
flow in that time.

A zone's **drift** is the larger of `branch_margin_percent` and its measured drift, which is
published as a fraction in `details.zone_drifts`. Each controller samples the feeders every 0.35 s
and takes the largest of:

- the zone's largest change of load within 10 s, over the last minute. Steps are left out. A shorter
  history is extrapolated, up to 3%;
- 1.25 times its largest change within 3.4 s, the usual age of a table;
- the upper quartile of those figures over all zones.

Each set has its own margin on each branch, computed for its outages and its shed. The margin is the
largest change of the flow when:

- each zone's load changes by at most its drift, and each feeder has its own drift of two thirds of
  that in addition; and
- the root sum of squares of all those changes, each in units of its drift, is at most 2.5.

So any six zones can be at their extremes at once. Units other than interconnectors follow the total
load. A margin is at least the smallest drift times the rating, which allows for meter errors.

After a loss of supply, all units first share the deficit, and then those at capacity hand their share to the
others. If that raises a flow, the rise is added to its margin, so both states are secure.

| flow | value | meaning |
| --- | --- | --- |
| limit | The rating less the margin. | A set that leaves a branch above it is amended or alarmed. |
| target | Below the limit by 0.4 to 1% of the rating, or by 15% of the margin with no outage if that is more. | What a shed aims for. The gap absorbs the flows of distant contingencies. A single narrows it if it costs over 7% of its shed, plus a feeder. |

A branch can be above its target with no contingency:

| its present flow | effect |
| --- | --- |
| At least 1% of the rating below the limit. | The target rises to 0.5% above that flow. |
| Higher, but at most 99% of the rating. | The target is 0.2% below the limit. Above that, the entries share one shed for it, if feeders that relieve it by a tenth of their load have twice the relief that this takes. |
| Otherwise. | `base_overload`: the branch alone is alarmed. Its rating is replaced by a limit 1 to 2% above its flow and margin, in `details.base_overloads`, so only a contingency that makes it worse sheds for it. |

The default of 1.2% covers the test bed's drift before any has been measured. On a steadier grid, a
lower value sheds less. It then remains the only allowance for a drift that
starts suddenly, for one faster than about 1 Hz, and in the local default.

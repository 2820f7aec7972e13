# Branch margins

## Problem

Single entries on the generated grid shed 1.25 / 1.45 times a linear program with no margin (median /
p95), against a goal of 1.10 / 1.25. The margin was 2% of each branch's exposure with no outage, and I
expected it to be mostly waste.

Figures here are from a scratch program: 300 singles and 600 close sets, the bare SciPy program, and
300 draws of the simulator's drift phases for each set, linearized. "Overloads" is the share of draws
above a rating when the table is 10.2 s old. "Pooled" counts each close set three times. The current
figures are in `docs/verification.md`.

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

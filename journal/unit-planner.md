# The quality and the time of the unit planner

**Problem.** [The first planner](unit-trips.md) missed its goals on three public cases, and its search took up to 28 s of processor time. **P** is case1354pegase, **Q** case2869pegase, and an S marks a stressed case.
Times are processor seconds on a busy host, and repeat within about 20%. The [figures](../docs/figures.md#unit-trips) have the end result.

## Units behind a radial line

Such a line's power vanishes when its unit is tripped, so it can report a second loss. Leaving those units out cost P 14 of its largest.

| option | judgement |
| --- | --- |
| A list of own contingencies in each unit, any of whose reports is dropped | Unsafe. With a second unit still running behind the line, its report is a real loss. |
| Drop the report if the tripped units' MW cover the line's | A small unit hides in the rounding, and the flows without it are not verified. |
| **Follow the table's chain of radial lines, and count the generators** | Chosen. One integer for each contingency. The report is dropped once all are tripped, and otherwise counts the tripped ones once. |

P went from 1.59 to 1.085 times the integer program, and from 29 of 35 securable singles to 36 of 36.

## A stale limit

ACTIVSg200 S left one securable single alarmed. I had put that down to a bound that the program lacks. In fact a trim gave the line a larger unit, which raises the set's limit, and then compared the load with the old limit.

## The cap

On QS, 2.1% of the pairs and 8.2% of the triples exceeded the cap, because a tenth of the entries took over half of it. A hard share would leave singles insecure, so the cost has a penalty.

| penalty above a third; above half of the cap | cost of the singles: QS; Q | alarmed pairs of QS | triples |
| --- | --- | --- | --- |
| No units | | 0.7% | 11.0% |
| None | 39,707; 44,647 | 2.79% | 13.8% |
| Cost times 1.2; times 1.6 | 40,877; 46,587 | 1.07% | 9.6% |
| Steps of 1%; 5% of the cap | 40,998; 45,476 | 1.21% | 9.3% |
| 0.075; 0.2 for each MW | 40,246; not measured | 1.45% | 10.1% |
| 0.1; 0.3 for each MW | 41,456; 45,943 | 0.66% | 8.2% |

A factor spends most on the entries that are costly already, and took Q past its allowed cost. Each of the last two rows passes, but with one case near its bound, so the prices are 0.075 and 0.3.
The linear program does not know the penalty, so further passes bound the output.

## The search

| change | P | QS | cost |
| --- | --- | --- | --- |
| Start | 10.5 s | 28.4 s | |
| The entering variable from the minima of blocks, not a heap; vectorized row updates | 6.1 | 18.6 | Identical |
| Sparse tests of rows, and four units' columns in a pass | | 19.8 | Identical. No gain beyond the noise, though 15% and 7% of the profile went. |
| With the passes for the cap | 7.3 | 20.7 | |
| Dive only in the first pass, or if no set is secure | 3.2 | 8.1 | +0.2% on QS; +3.7% on P |
| Start from the previous program's margins, and accept the first solution within 0.5 MW | 2.6 | 5.2 | +0.2%; P returns to +0.3% |
| Start with the previous program's binding rows | 2.2 | 5.2 | The same |

Leaving out the local search, or any one of the passes at the limits, saved a tenth or less on P and Q. Comparing all candidates takes 0.2 to 1.2 s, and a period compares a seventh of them.

What remains of a cold table's time is its triples: with units, the search evaluates 1.7 to 3.7 times as many, and up to 120,000 more are amended. That profile is flat. Testing a balance feeder
against the branches that have rejected others, before a power flow, saved 20% on PS with identical results, and nothing elsewhere.

## Candidates that stop sufficing

The cheapest sets only just secure a line. In a simulated plant, 2% more output made all of them fail, and three lines stayed alarmed until the next periodic search, a minute later.
A table now merges the candidates until a set suffices, and a single that becomes insecure starts a search, within the usual share of the time.

## What failed

On Q, a third of the cost above the optimum is feeders that the AC check adds. I added candidates with 5 to 30% of room on the flows that the outage raises, so that a unit could replace those feeders. The cost fell by at most 0.3%.
The violations come from the voltage support that the tripped units take with them, which the integer program ignores too.

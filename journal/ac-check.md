# Ratings in MVA

**Problem.** Tables read ratings as MW. With the DC calculation alone, 73 of 245 verified singles of
case1354pegase failed in AC (over 102%, under 0.9 pu or unsolved), and 118 were over 100%.

## Where AC enters

| option | outcome |
| --- | --- |
| An AC optimization for each entry | Not built. It would repeat every bound of the DC program, and a table would wait for it. |
| Add feeders after the table is finished | Not built. The proofs for pairs, triples and the frequency would be of other entries. |
| Lower limits, and AC violations as rows of the existing program | Chosen. The calculation takes two more inputs, and no bound is written twice. |

The limits were varied with the rows on. These are 400 random pairs and triples of pegase.

| allowance for the intact reactive flow | verified | over 100% | over 102% | alarmed singles | alarmed triples of ACTIVSg2000 |
| --- | --- | --- | --- | --- | --- |
| none | 254 | 20 | 6 | 48 | 830 |
| half | 264 | 16 | 1 | 42 | 1,420 |
| whole, less the drift margin | 264 | 14 | 0 | 42 | 1,596 |
| whole (chosen) | 270 | 7 | 0 | 41 | 15,468 |

Singles were all within 100% in each, so the rows alone secure singles and the limits serve combinations.
I took the 15,468 for physics. It was a budget: above 50 insecure triples for each contingency, only the
coupled ones were amended. At 100, 1,374 remain, and the table is 3 KB larger than in DC alone.

A limit is an estimate, and it alarmed a single of ACTIVSg2000 that was at 99.9% in AC. So a limit now rises
towards the rating where a single's own AC solution disproves it.

## Cases with no solution

The two large cases never needed this. Ten pglib-opf cases showed two wrong guesses.

| attempt | result |
| --- | --- |
| Step by the share of the line's admittance at the last solution | A line at 3% of its admittance still carries much of its power. Steps were 6 MW where 260 were needed, and 12 rounds ran out. |
| Step by all the power that it still carries | Converges at once, but sheds 610 MW on case2746wp_k. |
| Half of it, with one row for each bus, replaced in each round | Two entries of 435 and 453 MW alternated at 0.887 pu. |
| Half of it, keeping the earlier rows (chosen) | 442 MW, secure. |

At first one incurable overload dropped all of a single's rows, the curable ones too. Incurable rows are now
never added. For the AC-only alarms of the large cases, the best feeder relieved the branch by under 1.2% of its load.

## Branches that are overloaded already

Ten branches of pegase are over their MVA rating with no outage, up to 109%. With 3% of the rating as their
allowance, three singles were alarmed for taking one from 108 to 113% while its MW stayed within the DC limit.
I chose 5% of the flow after seeing that, so it is a judgement on this case and not a derived figure.

## Claims in a running controller

A result is of one entry, and rounding changes large entries as the load drifts. So a table keeps a checked entry
that is still secure and within 5% and a feeder of its own plan; I did not measure the claims without that.
On real processes with ACTIVSg200, 53 to 60 of 60 singles were `ac`. After a load step, a trip, a restoration and
a leader's death, exactly one version had none. On pegase in virtual time, 258 to 262 were, and at most 2 were `dc`
except in the version after a trip.

Only the leader checks. A first design let a new leader inherit just the limits, which would have dropped sheds
known to be needed. It now also requires the same MW at the same buses until its own check ends.

## The solver

Newton's method on KLU, with one pattern for every topology and set of limited units, so there is one symbolic
analysis. Reactive limits follow MATPOWER, which never releases a unit: the lowest voltages of pegase's 300 singles agree with
it to 7e-6 pu, and those of ACTIVSg2000 to 8e-4. Of 63 pglib-opf cases, 15 have no solution at their stored
setpoints. MATPOWER solved none of the seven of them that I gave it.

## Recorded measurements

### Published cases

`tests/oracle/verify_ac.py CASE.m --seed 8102 --sample 300` judges a table with its own AC power flow. A
set fails if it has no solution, takes a bus under 0.9 pu, or takes a branch from within its rating to
over 102%. An alarm is justified by an AC violation, or by a DC flow within its margin of the rating.

| published case | case1354pegase | ACTIVSg2000 |
| --- | --- | --- |
| verified singles that fail | 0 of 261 | 0 of 299 |
| the same with `--dc-only` | 73 of 245 | 1 of 300 |
| verified pairs and triples that fail | 1 of 402 | 0 of 593 |
| alarmed singles | 39 of 300 | 1 of 300 |
| alarmed pairs and triples | 198 of 600 | 7 of 600 |
| justified alarms | 222 of 237 | 7 of 8 |
| MW over all singles, and with `--dc-only` | 89,701 and 84,387 | 1,239 and 303 |
| processor time of `ras-arm`, and with `--dc-only`, on an AMD EPYC core | 3.3 and 1.4 s | 6.6 and 0.7 s |

The script requires 90% of justified alarms, so it exits with 1 on ACTIVSg2000. Most of the unjustified
ones there exceed only the lower limit, and load their branch to 99 or 100% in AC.

## Pairs

Two lines at one bus of pegase reached 151% in MVA with 96% in MW. Of 2,000 random verified triples, 17 failed there and 9 on
ACTIVSg2000, and 25 of those 26 contained a pair that failed. So pairs are enough, but there are 44,850 at 5 to 16 ms each.

The singles' solutions can rank them. I solved the 1,500 pairs that the first score below ranks highest, and one in 20 of the others.
By that estimate 157 fail on pegase and 35 on ACTIVSg2000. These are found among each score's highest 600:

| score | pegase | ACTIVSg2000 |
| --- | --- | --- |
| Sum over the branches of the product of the two flow changes | 58 | 26 |
| The same for the falls of the voltages | 50 | 10 |
| The largest flow change that both cause on one branch | 50 | 35 |
| The highest loading by superposition | 126 | 20 |

No score serves both grids, so the check takes the union of the last three. Failing triples fell to 8 and 0 of 2,000. Some pairs of pegase
are still missed, at up to 133% or with no solution. A failing pair is alarmed and not corrected, because the requirements reach only singles' programs.

`ras-arm --threads 1` took 2.7 to 4.1 s of processor time on pegase and now takes 4.7 to 5.8 s. On ACTIVSg2000 it went from 5.4 to 6.3 s
to 12.7 to 16.7 s (three alternated runs, busy host). That would age the singles' results, so a controller solves an eighth of the pairs in each check, on the table that is in force.

## Left

On ACTIVSg2000, 371 of 400 random alarmed sets are justified against the bare ratings. In an earlier sample, most of the others exceeded
only the lower limits.

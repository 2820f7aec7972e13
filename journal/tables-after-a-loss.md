# Tables after a loss

## Problem

After a large loss the headroom is 0, most entries change, and some branches stay at their limit whatever is shed. The table that is needed most was then the slowest: 15 to 21 s of CPU.
The goals are 800 ms at the 99th percentile on eight cores, never over 2.5 s between pushes, no gap of 4 s with 1,000 contingencies, and the singles that an unbounded search would secure.
**The first two are missed on the largest losses. The third was missed in 3 of 7 runs on shared cores, and a few singles still differ.** [The figures](../docs/figures.md#tables-after-a-loss) have the result.

## Method

`kept-tables-benchmark GRID.json --warmup 7 --periods 50 --freeze-background -vv`, with a `--trip` every seven periods: the largest supply, the second, a line, three supplies, three lines, and a supply with two lines.
That gives 42 tables with no deadline. In this file, a is ACTIVSg2000, p is case2869pegase and s is stressed. All have 12,000 feeders and every unit registered.
The host was shared, and the same table took up to twice the CPU time when it was busy. So each comparison below is of two builds that ran at the same time, once, on one thread.

## Steps

The first five were measured only together, at 3 to 5 s of CPU afterwards. A restart of the host lost their records.

| step | its own gain |
| --- | --- |
| [A tighter bound on excessive sets](excess-bound.md), built once for all searches | |
| A failed pair is not screened twice, and a second program that cannot succeed is skipped | |
| Amendments enter the table in bulk, on all threads | |
| Relief lists sort only the groups that they reach | |
| A triple's balance is completed in a few screened rounds, and not with a power flow for each feeder | |
| A miscounted triple evaluates its balance about four times, and not up to ten, and has one screen | The triples of 42 tables: 5.1 to 3.9 s on as600, and 8.0 to 5.9 s on ps600. |
| Linear programs go first to the pairs that they can secure | Their time after the largest supply: 734 to 388 ms on as600, 1,330 to 710 on ps600, 671 to 651 on p600. Alarmed pairs of 42 tables: 0.6%, 5% and 8% fewer. |
| [Lines that a loss leaves insecure search for units at once](bugs/amount/loss-leaves-lines-without-units.md) | It costs 320 ms on as600 and 780 on ps600, and secures 31 and 11 singles. |

**The order of the programs.** After the largest supply of ps600, 27,000 pairs fail, and the budget has 6,000 programs. For 80% of those, all free feeders together could not relieve the worst branch, so they ended
as a partial relief, which takes three times as long as an attempt to secure a pair. Only 6% secured one. A sum over the buses now puts such pairs last, and with too many others, none gets a partial relief.

I expected that to halve the slowest tables. It does not: the other pairs still use up the budget, and a table with fewer failures than programs is unchanged. The slowest table of as600 stayed at 2.6 s.
More pairs that are secured also list more alarmed triples, which their pair had covered, so the first count of alarms looked worse.

## No answer was lost

`ras-arm --dc-only --assess` of release 0.3 and of this build, on the same grid files, before the last step, which changes no fresh table. Each cell has the release and then this build.
The MW is over the sets that both secure, of all singles and 1,000 random pairs and triples. The last two grids, the scaled loads and the sizes were not used for any step above.

| grid | contingencies | verified singles | verified pairs | verified triples | MW: singles, pairs, triples |
| --- | --- | --- | --- | --- | --- |
| ACTIVSg200, stressed, units | 80 | 80; 80 | 3,069; 3,069 | 75,416; 75,416 | 0.0%, 0.0%, 0.0% |
| case1354pegase | 300 | 232; 232 | 26,622; **26,621** | 1,971,858; 1,972,019 | +0.5%, +0.5%, -0.1% |
| stressed, units | 300 | 300; 300 | 44,671; 44,675 | 4,228,526; 4,231,566 | 0.0%, +0.1%, -0.3% |
| ACTIVSg2000, stressed | 300 | 293; 293 | 42,550; 42,565 | 3,911,658; 3,912,458 | -0.1%, +0.2%, +0.7% |
| stressed, units | 300 | 300; 300 | 44,704; 44,740 | 4,243,735; **4,242,591** | -0.1%, +0.5%, +0.2% |
| units, 108% load | 450 | 449; 449 | 98,262; 98,773 | 13,983,663; **13,983,403** | +0.1%, -0.4%, +0.5% |
| case2869pegase, units | 300 | 300; 300 | 44,103; 44,248 | 4,009,741; **4,006,008** | 0.0%, -0.3%, -0.4% |
| stressed, units, 95% load | 250 | 250; 250 | 30,948; 30,949 | 2,516,531; 2,516,710 | -0.2%, -0.2%, -0.5% |
| case9241pegase | 200 | 148; 148 | 10,691; 10,691 | 363,728; **362,896** | 0.0%, 0.0%, -0.1% |
| stressed, units | 200 | 200; 200 | 19,581; **19,580** | 964,791; 979,005 | +0.2%, +0.1%, +0.1% |

The counts of singles are equal, and the sums of pairs and of triples are higher. But four grids verify up to 0.23% fewer triples, and two verify one pair less. I did not trace that to a commit.
On the two of those grids that I repeated, the last three steps above account for 36 and 22 of the triples. On the eight grids that are stressed or have units, no sampled set that is verified was insecure.
The other two are published cases with overloads before any contingency, which the assessment counts: 1,246 sets in both builds on case1354pegase, and 161 and 163 on case9241pegase.

## What stands in the way

The slowest tables, in ms of CPU on one thread with no deadline, before the last step:

| phase | as600, a supply and two lines | ps600, the largest supply | ps1000, the largest supply | what it is |
| --- | --- | --- | --- | --- |
| Screen of the pairs | 506 | 516 | 1,695 | Each exact margin sums over all shed buses, and a failing pair takes one after each step into a list. |
| Programs of the pairs | 955 | 710 | 1,744 | The only large phase that the deadline of 600 ms ends. |
| Triples | 384 | 143 | 1,984 | Every amended pair is checked with every loss of supply, since the frequency must be secure for unverified triples too. |
| All | 2,597 | 2,113 | 6,989 | |

The last column is from a busier host. With seven threads, 800 ms allows 5.6 s of CPU if nothing is serial and nothing else runs. So 600 contingencies can fit on cores of their own, and 1,000 cannot.
The programs run until the deadline, and the triples, the export and the encoding follow it. An earlier deadline would meet the goal more often, but leave more pairs alarmed for a period.
A push is 2 s plus this table's time, less that of a steady one, after its predecessor, so the 2.5 s is the same goal.

**The gap of 4 s** on case1354pegase with 1,000 contingencies came again in a further run, at 4.1 s after the largest supply. One table was pushed 1.6 s after its snapshot, and the next snapshot came 3.8 s after that one,
so a period was skipped. That table took 2.0 s to its push. In the benchmark, with the same 40 substations, the first table takes 4.5 s of CPU: 1.4 s for the triples, and 0.14 s for the units.
The run before the last step had 2.9 s there, and the two since have not been compared with it on a quiet host. The skipped period is the scheduler's, and I have not tried to change it.

In 4 of the 13 runs the followers raised `table_disagreement`, two of them before the last step. In the one whose records I read, it lasted 6 s, for a line that needed no load in the leader's table and 184 MW in theirs.

Before lines searched for units at once, the fresh plan alone secured 239 singles in the 42 tables of as600, and 76 on case1354pegase. Now it is 29 and 8. I have not traced those, nor repeated the comparison
with 1,000 contingencies, where it was up to 91 in one table; the search covers 64.

The search for miscounted triples has no limit of its own. The budget of amendments bounds its pairs, and stopping it would leave a deficit with no alarm.

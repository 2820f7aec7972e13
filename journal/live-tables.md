# Tables as the live controller computes them

## Problem

With a [kept plan](kept-plan.md), the benchmark showed about 1 s of CPU for a table at the target size, but live tables took 2.4 to 6 s. The benchmark had no AC data, and its own model of the background work.
It now runs `TableCalculator`, the class that the controller runs, with the AC check and all three searches.

Below, p is case2869pegase, as is stressed ACTIVSg2000, n is case9241pegase, the number is the contingencies, and u has every unit registered.
Times are ms of CPU, from single runs on a host with a load of 30 to 110. They repeat only within about 40%, so shares of a profile are given where they say more. [Figures](../docs/figures.md#table-time) has the idle runs.

The pairs took 83% of a table of p600u:

| pairs of one table | count | us each | ms |
| --- | --- | --- | --- |
| Secure with no term | 135,000 | 5 | 700 |
| With a term on the relief lists, kept or new | 35,000 | 20 to 50 | 1,100 |
| Insecure, and kept so | 3,800 | 3 | 10 |
| With linear programs | 2,700 | 560 | 1,500 |

Over half of those programs were for pairs that were insecure before and after. An AC check took 14 s, and ran continuously. Four followers took 350 ms each.

## Steps

| step | its own gain |
| --- | --- |
| A first pass over the pairs with no linear program. Newly insecure pairs then get one, and the reviews share a budget | The programs fall from 40% to 18% of p600u. An overdue table now omits the reviews first. |
| A program's setup and rounding skip the buses that cannot matter | From 18% to under 3% of the table. |
| The block screen returns the worst overload, so a relief list needs no whole power flow | Came with the first row, and was not timed alone. The three together: p600u 3,262 to 2,260, p600 2,212 to 1,227, as600u 2,095 to 1,632, n1000 8,810 to 6,326. |
| Pairs in tiles, the bound on a pair's shed only if it needs one, and cheaper charges | With the pauses below, which change the workload: p600u 1,520, p600 1,008, n1000 3,470. |
| The generator advice reuses the table's factors, and their order of elimination | From 5.9% to 3.6% of n1000. It matters after a change, when every insecure single gets new advice. |
| A new leader takes the alarmed pairs and explicit entries from the committed table | p600u: 5,716 to 2,091, with the first three rows. It now costs about what a steady table does. |
| The search for excessive triples and the export run in parallel, and the local default is decoded once | These were 23% of the serial time of n1000, and 54% of that of as600u. With units the search is serial again once it has changed the table. |
| A miscounted triple is tested for one pair, with a lower bound first | It was 17% of as600u. Not timed alone. |
| Followers check every second to sixth table of a large grid | p600u: 353 to 129 in each period. |
| The AC check pauses for three times its duration, on at most four threads | All background work of p600u takes 1.3 to 1.8 cores on average. |
| Helper threads persist, and a loop waits for none that has not started | Not timed. A table had started its threads over 70 times, and waited for each. |
| The background loops pause while a table is computed | Not timed. See below. |

**Wrong guesses.**

- I expected `#pragma GCC unroll` to vectorize the screen's bounds. It did not, and that loop took 10% of a table, about twice its earlier share, until it had `omp simd`.
- I suspected the AC check of the 10 to 20% of new MW in some tables. It is mostly the base shed: while drift holds one branch near its limit, every single sheds up to 250 MW more.
- The persistent threads inherited an empty signal mask from the provisioning in `ras-sim`, and took its `SIGCHLD`. Killed nodes were then never restarted. They now block every signal.
- A long pause delayed the first pass over the eight slices of pairs. The pauses are now 4 s until that pass has ended. The figures precede that change.

## A lower priority is not enough

At the stretch size with units, tables took 3.7 to 5.9 s on seven threads, although they need about 5 s of CPU. The leader's profile had 42% in the AC check and the search for units, at nice 15, and about 20% in the table, at nice 5.
I could not reproduce that on one host, and did not find why. Shared cores, and wake-ups that find no idle processor, are the likely causes.

| option | outcome |
| --- | --- |
| `SCHED_IDLE` for the background | Not built. The main loop frees memory of those threads, and would wait for the allocator lock of one that is starved. |
| Start background work only between tables | Not possible: one check spans several periods. |
| **Each background loop sleeps before its next index while a table is computed, for at most 1.5 s** | Built. It holds no lock. Its gain at the stretch size is not measured here. |

## Feeders that only the AC solution needs

An entry can pass the AC check because of feeders that it has for another reason, such as a base shed. It then had no AC requirement, and a later table removed those feeders.
The check now also linearizes the limits that such an entry meets by under 5%, and tables keep that relief. A check of case1354pegase takes 22% longer.
These rows apply only until something switches: after a trip they would demand the same MW again of the remaining feeders.

`LaterTableKeepsFeedersThatOnlyTheVoltageStillNeeds` shows the fault and the cure. I could not reproduce it on case1354pegase: 0 of 7,800 singles failed with and without the change.

## What is missed

- **The tenth of the time** is reached on four of the seven public configurations, and missed by 2% on a fifth. ACTIVSg2000 as published takes a fifth with 600 contingencies, and 60% with 300, where every table proves its triples.
  Its cold tables, and those of the generated grid, take 54 to 70% of the old wall time, because they try that proof.
- **Customer MW with units.** p600u sheds 2.3 times the load of a fresh table, and as600u 9.5% more, against a goal of 8%. Without units p600 is within 1%. Probably a fresh table gives every line units in place of
  a base shed that has just appeared, whereas a live one waits for the next search and then for the AC check. I did not trace it. A search when the base shed appears would be the first thing to try.
- **Triples of a large grid** are still unverified in live tables. No strict bound under drift was built.
- **The size.** A table of p600u has 370 KB: 43% relief lists with 70,000 terms, 20% details, 16% the common section, and 14% the partial relief of insecure pairs.
  The lists reach as deep as three pairs' terms together, so a shorter one secures fewer triples. Its push is the main load of a shared host.
- **A slow host starves the linear programs.** If the first pass alone makes every table overdue, the pairs that need a program stay alarmed.

## Roofline

A table of p600u must check 178,000 pairs. At about 1 us each from the L2 cache, with the model of the grid and the encoding, the floor is about 0.26 s of CPU, and about 0.15 s without units, where superposition clears half.
The idle runs take four to five times that. The profile is flat: the screen has a third, the linear programs a fifth, the singles an eighth, and the rest is spread over ten phases. About a fifth of a table is serial.

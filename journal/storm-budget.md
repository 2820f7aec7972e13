# The storm budget

## The problem

Sets of up to three are bounded by construction. Forty events 0.45 s apart on a 300-substation grid reached 60.8 Hz.
Every substation must make the same decision to withhold relief, in integers and without a message, although it holds
only its own zone's terms.

## The rule

| option | result |
| --- | --- |
| Skip an event that does not fit, and admit later, smaller ones. | Rejected by a counterexample. The old table admits an event, its successor skips it and admits the next, and both are shed. |
| Let the detector decide, since it holds the whole table. | Not built. Its two sides can know different earlier events. |
| Drop all pair and triple terms after the third event. | Not built. It withholds relief that the frequency allows. |
| Relieve the longest prefix that fits. | Chosen. A successor table charges whatever its predecessor can have shed, so no ledger is needed. |

Singles alone are no bound: ten random events on a 12-zone grid shed 2,166 MW on average, against 1,819 for the sum of
their singles. So the common section carries a bound for each term. For 100 random storms on one rated table:

| triples | common section | first withheld event, median | its true surplus over the safe one, median |
| --- | --- | --- | --- |
| no budget | 0.4 KB | | |
| each charged to one of its pairs (commit `cf55140`) | 2.1 KB | 24 | 50% |
| the largest four for each contingency listed | 3.7 KB | 27.5 | 61% |

I expected the second to close most of the gap. The rest is mainly relief that lies inside the part of the balance list that
a large loss sheds anyway, and the allowance for drift. Listing all 4,909 triples was not measured: by estimate it would double
the section again. The next table measures the frequency, so the error lasts one table period.

## The budget

The frequency alone is not enough: a surplus takes seconds to reach its peak. The controller infers the imbalance from the
slope and the governors' lag, and adds the sheds that are too young to show. The slope is a median of five, because one jump of the
measurements must not empty the budget.

With rolling tables the storm above peaked at 51.44 Hz, but its budget was 0 for 12 s. A recent loss removed the
balance headroom, so every unit was shed in full and the surplus stayed, on ever less inertia. The headroom now remains while the predicted
frequency stays above nominal. The frequency 12 s into the storm fell from 51.25 to 50.51 Hz, and the withheld relief could follow sooner. Four
seeds then peaked at 51.09 to 51.48 Hz, which left nothing for wander, so a high frequency now keeps 0.1% of nominal back.

That test was all or nothing. On 120 substations, a predicted dip removed the whole headroom at 50.6 Hz, the next table shed that
much more, and with the make-ups the storm reached 52.0 Hz. The headroom now falls in proportion to the predicted dip. My first version
forgot that the dip is negative while the frequency stays high, and gave 1.6 times the headroom; the existing unit test caught it.

## A tighter bound

I had blamed most of the bound's excess on relief inside the balance list. Splitting it up for 200 storms on one rated table, at the
first event that does not fit, showed otherwise. Of 553 MW, 183 were in the terms and about 240 in singles that share feeders.

| bound | first withheld event, mean | its true surplus, of 1,081 MW | its true peak | common section |
| --- | --- | --- | --- | --- |
| before | 27.5 | 586 MW | 50.79 Hz | 4.1 KB |
| with the changes below | 30.5 | 659 MW | 50.90 Hz | 4.9 KB |

- Each member subtracts its largest overlap with one other member, which still bounds the union (Hunter's inequality). That is 178 MW.
- A term is not charged for feeders that its members' singles shed. It gained nothing that stood out.
- Reserves that the balance level has passed count once. The rated table has none; the small grids do.

I also tried charging a loss the largest of its shares of inertia, governors and load, in place of a sum. That is looser for an import, which
removes only damping, and it cut a gain of 1.3 to 1.1 on 60 substations. It was reverted.

## What remains of the bound's excess

These are means for 200 random storms on one rated table, at the first event that does not fit, with that event's relief included.
The safe surplus is 1,081 MW. No term is for events in flight: the rule sums the whole prefix, whether or not its breakers have opened.

| MW | 1,200 triples listed | 2,400 | all 4,909 (chosen: up to 7,000) | forced? |
| --- | --- | --- | --- | --- |
| True surplus | 665 | 692 | 742 | |
| Triples charged to a pair, which did not occur | 101 | 60 | 0 | No |
| 3% growth of the load that is shed for lost supply | 35 | 36 | 38 | Yes |
| Lost inertia, governors and damping | 129 | 134 | 140 | 77 of 140 |
| Terms: shared feeders, and a linear charge for whole feeders | 119 | 119 | 111 | Only by the format |
| Singles: overlap beyond one for each member, or with the balance list | 65 | 69 | 76 | Only by the format |
| The balance list's last feeder | 9 | 9 | 9 | Only by the format |
| The bound | 1,124 | 1,121 | 1,117 | |
| First withheld event | 30.3 | 31.4 | 33.0 | |
| Common section, KB | 4.9 | 6.1 | 7.7 | |

The true surplus rose from 62 to 69% of the safe one. The common section of stressed ACTIVSg2000 grew from 13.9 to 18.0 KB.

**The physical bound is 89%.** Those prefixes lose L = 1,312 MW of supply. By the oracle's model, the units that remain reach 51.45 Hz,
which is the limit less the wander, with a surplus of P = 1,034 MW. A substation does not know the other feeders' loads, which may be 3%
above the table's. So a surplus s is safe only if 1.03 (L + s) - L <= P, or s <= 966 MW.

**The other 20 points are not forced by physics.** Of the bound, 196 MW overestimate the union. The exact union depends on every zone's
lists. A substation would need 33 KB in place of 8, and would evaluate 40 zones for each prefix on the trip path. That was not built.
Another 63 MW come from charging a unit the larger of its shares of inertia and governors, plus its damping.
The leader sheds what was withheld once it has measured the frequency.

Two more changes were tried and dropped:

- Listing 20 overlaps for each contingency in place of 6 gained 1 MW.
- A unit's share already covers the damping of that share of the load, so only the rest needs a charge. That gained 8 to 13 MW, but it
  also raises the limit of every triple with a unit, on every grid.

## Losses after the budget is spent

A later event shed for its whole supply, so the surplus stayed while the governors that held it went. With all 24 contingencies of a
48-substation grid on one table, that reached 52.02 Hz. The unit test's 20 orders had missed it.

| what a later loss sheds less | result |
| --- | --- |
| Its share of the safe surplus, beyond the budget's slack. | 51.26 Hz there. But a budget can be 0 with no surplus, when it is set aside for deferred relief. One storm then fell to 48.72 Hz. |
| Its share of the bound on the surplus of the relieved events. | 51.26 Hz, and that storm stays above 49.8 Hz. But the bound includes allowances, so cascades of five supplies absorbed a surplus that they did not have. About 140 of 7,200 random runs fell to 48.5 to 48.8 Hz. |
| Its share of the relieved lines' own entries and of the gains, less the headroom (chosen). | An upper bound suits the decision to withhold, but a deduction needs a low estimate. |

## A released loss

`StormRule.AnyBudgetSurvivesEncodingAndKeepsThePrefixesNested` found a counterexample after 2,554, 3,932 and 19,097 random tables in three
long runs. While the relieved prefix stays the same, the entry only grows. So a failure needs an event that makes the whole sequence fit again.
A withheld loss has by then shed from the start of the balance list. Once it is relieved its credits count, so the level can fall, and
its own feeders open in addition. Computed tables showed no such case in 15,200 prefixes on three grids.

Taking the largest level of any prefix would restore the nesting, and the bound would have to count that level too. It costs one evaluation
of the bound for each prefix on the trip path. [signed-balance.md](signed-balance.md) has that design.

# A proof for every triple

## Problem

The triple screen of [entry-rule.md](entry-rule.md) predicted flows from singles and pairs, with an
empirical allowance. On the public cases 54 of 400,000 random triples overloaded a branch with no
alarm, the worst to 120%. The allowance also listed up to twice the triples that overload. A power
flow of each of the 4.5 million triples takes about 70 s of CPU.

Two things make a strict bound hard. A single's shed leaves its branch only 0.4 to 1% below the limit,
so the bound must be that tight for any two other contingencies. And an entry is not a sum: singles
overlap, and levels add up on shared lists.

## Options rejected on paper

- **A strict bound on the third-order term of the old prediction.** The term is large whenever three
  entries overlap, which is usual on a stressed grid, and one bound for all branches is set by the
  smallest rating.
- **All triples on the few hundred critical branches.** About 1 s of CPU for 300 contingencies, but
  the 200 ms of the generated grid and the 166 million triples of 1,000 contingencies rule it out.
- **One bound that is a sum over pairs.** Two circuits of a double line multiply each other's
  transfers. Every triple with such a pair would fail the bound: millions at 1,000 contingencies.

## Chosen: branch and bound, exact at each level

Each level starts from an exact flow and bounds only what is left, so the crude bounds apply only to
the members that matter least. Outages are solved exactly, and only the shed is an interval. The
*envelope* of a pair covers what any third member can add to its lists, which makes those intervals
sums over singles and pairs.

| stressed ACTIVSg2000, first version | count |
| --- | --- |
| flows, in both directions | 6,424 |
| flows that levels 1 and 2 do not clear | 1,170 |
| pairs with one of those flows | 161,784 |
| triples solved exactly | 1,404,760 |
| the same, skipping a triple that an earlier pair of the flow covers | 412,788 |
| insecure triples | 117,110 |
| triples that the prediction had listed | 192,726 |

The search finds exactly the insecure triples, so the table did not change for those that were amended
before. Coupled triples used to be verified whether or not they failed. They are now only a priority
among the failures, and a generated grid never computes them.

`triple-check` runs the exhaustive checks. The unit test gives a draft random entries and terms,
which overlap and harm far more than real ones, and compares the search with an enumeration.

## A hole found on the way

A contingency that was not armed, and needed no shed alone, was left out of the combinations but was
not alarmed. No pair or triple with it was verified. It now takes part, with no terms of its own.

## Alarms on close sets that a shed could secure

I expected the causes to be the budgets and the rule that a superset of an alarmed pair is alarmed.
Sorting the alarmed sets by cause showed the cost limit instead: nearly all need 1 to 30 GW to relieve
a small branch, far above 50 MW for each MW. Each cell is the securable sets that are alarmed, of 2,000
close ones, and the size of all sections. Budgets were lifted for the last three rows.

| cost limit | ACTIVSg2000 | stressed | case1354pegase | stressed |
| --- | --- | --- | --- | --- |
| 50 | 112, 23 KB | 107, 91 KB | 74, 124 KB | 83, 88 KB |
| 200 | 73, 32 KB | 48, 120 KB | 3, 147 KB | 34, 111 KB |
| 1,000 | 2, 58 KB | 27, 140 KB | 3, 147 KB | 17, 123 KB |
| 10,000 (chosen, as for singles) | 2, 58 KB | 16, 152 KB | 3, 147 KB | 16, 127 KB |

The price is the shed: the mean over the close sets rose from 248 to 641 MW on ACTIVSg2000. It also
costs about half as much CPU again on the stressed case, because large entries have wide envelopes.

With the margins of [branch-margins.md](branch-margins.md) the last row became 4, 19, 3 and 17. A second
linear program that aims at the limit and not the target made it 4, 15, 3 and 16. In the same change,
a pair that cannot be secured went back to a cheap partial relief. The higher limit had made it shed
gigawatts in vain: the mean on stressed ACTIVSg2000 fell from 1,400 to 1,031 MW. Of the 38 that remain,
16 have no shed with a margin of 2%, 12 are within the rating but above the limit, 5 contain an alarmed
pair, 3 are spoiled by the entries of their subsets, and 2 have no such excuse.

The insecure triples that are not coupled, 3 to 5% of all on three of the cases, stay alarmed. Amending
them took 10 s and 435 KB when it was tried with the old screen.

## Sets of four or more

**Branch flows.** I did not find a useful certificate. A bound that is a sum over members must fit
into the same 0.4 to 1% for nine others and not two, so it would clear almost no set of ten, also on
the generated grid, where nearly all are secure. That is an estimate; it was not built. Alarming
every large set would be sound, but would say nothing and would excuse every cascade in the audit. So
the table has a third statement, `unverified`, which the audit does not accept as an excuse, and any
one set can be solved beforehand on the table's published state.

| of 1,000 random sets | size 4 | size 6 | size 10 |
| --- | --- | --- | --- |
| generated: alarmed; unverified and insecure | 0; 0 | 0; 0 | 0; 0 |
| ACTIVSg2000 | 14; 0 | 62; 1 | 256; 4 |
| stressed | 148; 0 | 436; 2 | 845; 0 |
| case1354pegase | 119; 0 | 331; 1 | 791; 0 |
| stressed | 122; 0 | 354; 0 | 815; 0 |

With the earlier margins, the same sets of ten had 1, 3, 3, 3 and 8 that were unverified and insecure.

**Frequency.** I had assumed that cascades on the generated grid are secure, because random ones are.
A run with the ten largest losses showed otherwise. The six largest together reach 48.73 Hz, and the
eight largest 48.18 Hz, mostly before any breaker can open. Here a certificate is cheap, since the nadir
depends on three sums: the loss, the inertia and the governor response.

| certificate | four largest (49.05 Hz) | five (48.91 Hz) | six (48.73 Hz) | random tens alarmed |
| --- | --- | --- | --- | --- |
| a limit on the loss for each number of losses | alarmed | alarmed | alarmed | 35 of 1,000 |
| a limit for each 5% of lost response (chosen) | not alarmed | not alarmed | alarmed | 0 |

The first assumes that any four losses take the four largest units with them, which put its limit at
621 MW, below the headroom.

## The design in detail, as first built for release 0.2.0

### The calculation

1. Each **single** entry comes from the linear program, rounded to whole feeders, and is trimmed to the bounds.
2. The **balance list** orders all available feeders by priority. A bus whose shed would push a
   heavily loaded branch further goes to its end.
3. Every **pair** is verified by power flow: in full, or by superposition if a bound shows that the
   two are independent. A pair that overloads a branch gets a term on that branch's relief list, or
   an explicit entry from the linear program.
4. Every **triple** is proved secure, or is found. A branch and bound clears most from strict bounds
   on each branch, and solves the others exactly. `src/arming/analysis/triple_search.hpp` has the argument.
5. The insecure triples are **amended** as pairs are. If there are over 100 for each contingency, only
   the coupled ones are, and the rest are alarmed. A triple is coupled if two members are among the 11
   nearest to the third (by similarity of flow changes, or by distance in branches), or if all three
   are among the 24 largest losses of supply.

A line's shed cannot count towards a later loss of supply. Its entry is therefore a
reserve if it exceeds 30% of the deficit that takes the frequency from the
security limit to the first under-frequency stage. Every shed is taken to end 150 ms after its event.

A set of four or more sheds the balance for its whole loss, and the sum of the terms of its pairs
and triples, within the storm budget.

### Alarmed cases

`details.alarmed_cases` lists sets, and every superset of a listed set is alarmed too. A set is
listed if:

- its entry leaves a branch above its limit under the real flows, whatever the gains;
- its deficit exceeds the available load, or the frequency model reaches the first stage;
- it splits the grid;
- it is a pair that stands for its triples, because the search has found 3,000 or solved 20,000 for
  each contingency;
- it needs a shed for the balance, and one of its losses is not armed; or
- it is a contingency that needs a shed and is not armed, or whose cap is below its deficit.

A set with four or more losses of supply is also alarmed if their total exceeds
`details.cascade_limits`. That is the largest loss that keeps the frequency above the first stage,
given the inertia and governor response that go with those units.

Combinations share a budget of 250 terms and 10 linear programs for
each contingency. An insecure single or pair still sheds what cheaply lessens its overload.

| alarm | meaning |
| --- | --- |
| `shortfall` | An armed single is insecure. `shortfall_mw` is the deficit plus the largest overload that remain under the real flows; 0.1 if it only splits the grid or violates a margin. |
| `insecure_combination` | A pair or triple is listed. This is normal on a stressed meshed grid. |
| `import_limit_exceeded` | Imports exceed `safe_import_limit_mw`: the total, with all interconnectors in proportion and within capacity, at which the loss of any one is covered. |
| `base_overload` | A branch is at its rating already, or drift can take it there and no shed prevents that. |
| `topology_change` | A branch or unit is not in the model's state. The table uses the measured state. |
| `flow_mismatch` | A measured flow differs from the computed one by over 10% of the rating: the model is wrong. |
| `substation_silent` | No telemetry for 1.5 s. |

### Limits

- **The branch flows of a set of four or more are not proved.** Such a set is published as
  `unverified`.
- The storm budget uses an upper bound on the shed. Within one table, it first withholds relief at a median of
  60% of the safe surplus.
- On the stressed public cases, the table has no room to amend the insecure triples that are not
  coupled. They are alarmed, although a shed may exist.
- A case that splits the grid is alarmed and gets no extra shed. Islands have no balance of their own.
  The frequency bound allows for a split-off import of up to half the safe surplus, or a quarter behind one line.
  The storm budget allows only for the latter.
- Stressed ACTIVSg2000 needs 8 threads to be ready in time. On fewer, on a busy host, or with lines out,
  its tables can be overdue, and then alarm thousands of pairs.
- A drift margin is statistical beyond six zones: see verification.md.
- Memory grows with branches times contingencies. Time also grows with branches times buses, because
  the margins and the bounds each visit every sensitivity once, and with the number of insecure triples.

# One signed balance

## Problem

The entry rule knows only losses of supply. Manual sheds, lost exports, returns and the local default's shed use the same frequency band, and no budget sees them.
The target is one invariant: every known change of the balance is a signed record in the event log, and the rule spends one budget on their sum.

Signed records make a prefix's level fall whenever a surplus arrives, and so does counting a tripped unit once. Both therefore need a level that cannot fall. That part is built, with one
correction to the default's budget. **The signed records are not built**; the last section says what they need.

## The running maximum

A property test had found an entry that lost a feeder after 2,554, 3,932 and 19,097 random tables. A withheld loss sheds from the start of the balance list. If a later event releases it,
its credits count, the level falls, and its own feeders open in addition.

| option | result |
| --- | --- |
| The maximum of the level alone | The entries are nested, but the same breakers open as before: the budget still releases the loss as if the earlier feeders were closed. |
| The maximum over prefixes of the contingencies, with the smaller losses as one sum | Rejected by reasoning. A smaller loss behind a radial line leaves that sum when the line follows, so the level can still fall. |
| One step for each event, and the budget is charged for the depth reached while withholding (chosen) | `extend_entry`. Nested by construction. The tests' example is released with a budget of 25 and stays withheld with 24; before, 20 sufficed. |

Only the depth of withheld prefixes is charged, so the budget decides as before in an episode that withholds nothing.

An entry now takes one evaluation of the bound for each prefix. Before, that was the worst case, in which everything is withheld. In return `TargetSelector` evaluates the common section once
for all zones, and not once for each. Neither effect has been timed.

The rule is format 4 of the common section, written from format level 1. Stored tables keep their rule, so the history keeps its entries. Unit trips also need the maximum over the subsets of the first
three events; that belongs in `extend_entry`, under a further format.

## The default's held quota

With no quorum, a line that tripped 60 s after another got no relief at 50.07 Hz, and the overload lasted. An allowance keeps room for the two largest reliefs in flight, so little or none is left for earlier relief.

| option | result |
| --- | --- |
| Smaller quotas, to leave an allowance | Not built: it costs the largest singles relief on every trip. |
| Ignore a small rise of the frequency | Not built: the bound no longer holds, and the threshold only moves the fault. |
| Hold the quota for the arrival bound, then compare all counted relief with the whole budget (chosen) | That line's relief is commanded at 87 ms. The loading ends at 96.7%, against 109.9% with no shed, and the frequency peaks at 50.37 Hz. |

The bound: the last held event that is admitted has counted every earlier event, and one that is admitted at once keeps its room for two. A held quota has no room for an event that takes over 85 ms to arrive.
The budget follows from the default's existing members, so there is no new format, and an old substation only sheds less. An event that names a live table holds nothing, because that table spends its own budget.

## Outcome

Both changes together, on 30 new seeds each of the broad and focused mixes, with no violated promise in either build. Eight runs differ at all. The random mixes hardly reach either fault, so this shows
no harm, and no gain; the directed tests show the gains.

| 977 episodes | before | after |
| --- | --- | --- |
| Under the first stage; over the upper limit; overloaded | 54; 0; 35 | 54; 0; 35 |
| MW shed | 141,293 | 141,298 |

## Not built

[format-plan.md](format-plan.md), section 1, has the fields. Format 4 is taken, so the signed columns need the next one.

| fault | what it needs |
| --- | --- |
| A manual shed, then lines on the same table | The controllers send its record in a `BalanceNotice`. `extend_entry` takes the prefix's summed surplus beside `other_supply`, and adds it to `bound_surplus`. A prefix with a surplus is never assured. The audit and both oracles must read such records. |
| An export and a line's relief | The same, from the detector's negative power. `bound_surplus` is an upper bound, so it can withhold in a set that the table calls verified: `list_overfrequency_cases` must alarm every set that the rule withholds in. If the line comes first, only the reclose helps. |
| The default's shed after a table's snapshot | A record of that shed for the table's episode. Keeping the episode on the default instead shed 133 MW for 129. |
| An earlier event that arrives later | Hold a table's relief as the default's quota is held, where the budget could bind. The audit's alternative entries then narrow. |
| Events around a partition | Not diagnosed. |
| A measured surplus in a table's headroom | A change of the planner alone. |

# One signed balance

## Problem

The entry rule knows only losses of supply. Manual sheds, lost exports, returns and the local default's shed use the same frequency band, and no budget sees them.
The target is one invariant: every known change of the balance is a signed record in the event log, and the rule spends one budget on their sum.

Signed records make a prefix's level fall whenever a surplus arrives, and so does counting a tripped unit once. Both therefore need a level that cannot fall.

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

## The signed records

Each record states an element's power before and after a change, and `EpisodeBalance` folds the records of one element into a series.

| question | options | choice |
| --- | --- | --- |
| Does a surplus lower the level? | The plain signed sum does. But generators back off for a manual shed within seconds, as they do for a line's relief. And a supply's return can coincide with the closing of its feeders, after which another loss would shed too little. | No. A surplus uses only the storm budget. A return cancels only its own element's next loss, and the substations open again what has been closed since. |
| When does a run-down get its branch relief? | At `min_power_kw`: that can be 0 for a small unit, so a first step would open the whole entry. Never: a step 200 ms before the opening would cost the relief. | At the opening. Its own entry can then add to what the steps took from the balance list, so that set must fit the budget. |
| How does a manual shed reach the rule? | The format plan made it a record in every event log. Each reader of a log indexes the model by the contingency, and substations that differ on that record would differ on the entry. | The detectors state its load in their reports, so the preferred report decides, and the history has it. Two controllers must announce it, so that one stolen key cannot withhold relief. |
| How does an export use the budget? | Ending the assurance of every set with an export would withhold relief in sets that the table has verified, since the bound is loose. | The table lists the sets that it has alarmed for an export. Only those lose their assurance. |
| Where does a larger loss start? | At the table's value, meter noise would change every entry. | Above 105% plus the governor's response, and then from the table's value. At first that was a step, and two reports on either side of it gave 98.6 and 84.6 MW. It is now a ramp. |
| Which relief waits for the events in flight? | All of it: every line would trip at 85 ms, with 15 ms of slack. | Only where two more events could exceed the budget, and never the first three events on a quiet grid. |

Two records of one element within 1 s used to be one loss. An opening can follow a step at once, so they must now also be of one kind. The series takes the lower of two levels, so the two detectors' overlapping steps do no harm.

## Not built

| fault | why |
| --- | --- |
| The default's shed after a table's snapshot | The next event would have to shed less by the default's excess. No node knows which feeders the default has opened elsewhere, and those can be the very ones that the table selects next. A credit would then count them twice, and turn too much shed into too little. |
| Events around a partition | Diagnosed: it is not the closed feeders. A site that had missed three tables shed 53.5 MW on an old one, whose headroom was spent. The next event, 52 ms later, added 45 MW on a table whose entry for both is 63 MW. It needs a negative top-up, and so an entry that depends on another version. |
| A measured surplus in a table's headroom | Not tried. It only saves load, and a table lives for up to 10 s, in which a crew or the over-frequency reclose can remove the surplus that its headroom counts on. The what-if and `entry_insecure` would also need the starting frequency. |

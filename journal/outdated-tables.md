# Tables that no longer describe the grid

## Problem

A table is for the grid at its snapshot, 1.4 to 3.4 s before the event. Three cases gave an insecure
grid with no alarm. Each was reproduced on 60 substations, and is now a shipped scenario (one run each):

| scenario | before | after |
| --- | --- | --- |
| `changes/event_after_reclose` | 123% and 121% loading, nothing shed | secure |
| `changes/second_trip_after_return` | 78 default trips, 803 MW for a loss that needs about 525 | no default trip |
| `changes/load_step_after_snapshot` | 48.67 Hz, 8% short of the entry | secure |
| `degraded/default_after_unrestored_episode` | 48.68 Hz | secure |

My first attempt at the first one passed on the old code. `select` picks from the active table's
non-empty entries, and the fault is that the entry is empty. The scenario names its elements.

## The reclose

The options that were not built were rejected on reasoning, with no measurement.

| option | outcome |
| --- | --- |
| One table that is secure before and after | An open feeder gives no relief before, so the entry needs other feeders as well, and sheds twice after. Leaving the returning feeders unarmed fails for a line that only they relieve. |
| Close at once, and push an extra table | A detector holds its events when a successor is *overdue*. It cannot know that of a table outside the schedule, so episodes would mix versions. |
| Close at once, and revoke the table for version 0 | The same, unless the revocation has two rounds. |
| **A table for the restored grid, and the feeders close at its activation** | Chosen. Orders go out ahead, and each substation holds its own. |

What remains is an event in the last 85 ms before the activation, which a substation has not heard
when it closes. Moving the close only moves that window.

The cost is time. From `restore` to the last close, for a trip at 1 s, in ms:

| `restore` at, in s | 2.2 | 3 | 4 | 4.6 | 5 | 5.5 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,729 | 967 | 156 | 362 | 168 | 166 |
| after | 1,578 | 2,748 | 1,748 | 3,148 | 2,748 | 2,248 |

The old code had no correct table before those later times either. To keep that true, a request is
now accepted while the episode is open, so that the first covering table can carry it. One real loss:
if every controller dies in those seconds, the feeders stay open.

At rated size, in one run, 997 feeders closed within 1 ms of each other under held orders, and within
80 ms when the table was the first to cover the episode. The same contingency, 0.25 s after the first
of those recloses, shed 2,652.6 MW for an entry of 2,653.6 MW. `table_outdated` also came on for 0.5 s,
1.5 s after the second; I presume from the estimated loads, and did not confirm it.

Mistakes on the way, all found by the deterministic simulator:

- With the first covering table, substations closed 0.3 ms inside the episode, and one with a fast
  clock 63 ms. A margin at the substation cannot fix the second, so those orders wait at the controller.
- Accepting a request 1 s after the event cancelled make-ups. It now waits for unresolved targets.
- A feeder that closed while its telemetry was lost dropped out of the next table, in 0.7% of the
  episodes. It now stays in as load until it is seen. The first fix ended with the restoration, so 14
  of 59,000 runs still lost such feeders, most of them to a later event while their substation was down.

## A second trip

`episodes.md` rejected carrying the old entry forward. But if feeders close only with a new table, an
element that returns and trips again leaves exactly the topology of the table in force. A line needs
nothing, and a unit needs the balance from feeders that are still closed. The calculation gives both
if the element simply stays armed.

## The load step

A *fall* of load gave a low frequency because imports do not fall with it. Each armed feeder sheds 8%
less, and the interconnectors' loss is the same.

Nothing announces a step, so some window must remain. A later snapshot for every table would gain
about 0.3 s of 3.4, and take it from the time for repairs and the settlement. Instead the leader
keeps its result until T - 1.1 s, and computes again only if the grid has changed. That also removes
snapshots from the middle of a step.

For the rest there is `table_outdated`. It came 148 to 198 ms after five steps of 3 to 25%, and 248 ms
after each of six returns, with 10 samples a second from each feeder. It did not come otherwise in
that run of 104 s, nor in 70 s of default drift with an episode in the unit test. It first looked only
at the active table, and was off for 0.2 s when a wrong table replaced a right one.

Not built: topping the shed up to the entry's MW, like a make-up. That would repair the amount too.

## The local default

| option | outcome |
| --- | --- |
| Compute a new default after each episode | 1,200 fetches and disk writes for each event and restoration, and wrong in between. |
| Let the event join the unrestored episode | Reaches only the last episode, and a feeder trips once in an episode, even if it was restored. |
| Each substation adds what its own last table says | Their last tables differ, so they would not agree. |
| **The detector writes the standing contingencies into the event** | Chosen. The rule and its monotonicity are unchanged; the set is larger. |

A set could not count an element twice. One that returned and tripped again on version 0, with its feeders
open, still shed too little; [that came later](#one-element-twice).

## What the stricter checker found

The simulator's P8 checker skipped every episode with open feeders, a lost element or a changed
generation. Without those assumptions, and with load steps, 48 of 6,192 episodes fell below 48.8 Hz.

| cause | fix | left |
| --- | --- | --- |
| The grid simulator took a lost unit's schedule, where its power flow had the redispatched output. | It takes the output. | 8 |
| After a return, true jumps of the units were screened as spikes. Their old values made a surplus, which the power flow took from the others: a 43 MW loss became 9. | A jump that improves the balance is believed, and no loss is below its measurement. | 3 |
| A table 0.6 s after a loss saw a frequency that was still high, and allowed the headroom again. | No headroom for 5 s after a unit opens. | 1 in 10,091 |

The last fix first used the list of events. A loss that no detector reported, and then a restarted
controller, each got past it; it now uses the units' positions.

## Bad telemetry with a change

A sweep ran the screening and the calculation against the grid simulator, on two grids of 60
substations: five faults at 2 to 100% of the points, starting 0.5 to 8 s before the snapshot, with a
change of the grid just after the fault began. Each row has about 2,500 singles, pairs and triples.

| fault and change | insecure before | after | after, below 100% |
| --- | --- | --- | --- |
| any fault, no change | 0 | 0 | 0 |
| frozen, load +8% | 783 | 357 | 0 |
| late, load +8% | 689 | 357 | 0 |
| missing, load +8% | 402 | 70 | 0 |
| NaN, load -8% | 239 | 6 | 0 |
| spikes, load -8% | 10 | 0 | 0 |
| frozen, a unit lost | 39 | 26 | 0 |
| late, a unit lost | 298 | 39 | 1 |

The "before" runs did not feed the relays' points, so the last row's first figure is too high.

A frozen value was trusted for 5 s, whatever its neighbours did; now one that misses a common step is
not. An untrusted unit took the higher of two estimates, which is safe for its loss and wrong for the
flows; now the flows use the balanced estimate. With every point bad there is nothing to estimate
from, and the controllers can only say so.

## One element, twice

A unit that returned and tripped again with its feeders open gave 48.63 Hz, within one episode or on
version 0. Is that deficit real? The simulator resets the frequency at a return, and a real unit that
came back within seconds would only take back what the shed had covered. But a unit needs minutes to
return, the others back down meanwhile, and on version 0 an episode lasts as long as the controllers
are away. Only lines return within seconds, and they lose no supply. So it is real, and a live table
already treated it so.

| option | outcome |
| --- | --- |
| A standing amount in MW, in the event | Not built. A new wire field, and a detector on version 0 has no table to take it from. |
| End the episode at the second trip | Not built. The default's entry is the same open feeders. |
| **The balance counts a loss once for each trip** | Chosen. No format changes, and the rule stays monotone. |

The headroom still counts once, so the second trip sheds its whole loss. Standing contingencies needed
care: a later event's list can name an earlier event of the same episode, so lists are united as
multisets, and only an event's own trip is added. The substation's check of unverified copies had relied
on repeats being dropped. The simulator's P8 checker used to skip these episodes, and now judges them.

## A false alarm on a public case

The first rated run on ACTIVSg2000 had `table_outdated` on from the start. The tolerance for a unit was a
fraction of its capacity, and 1 kW of meter noise exceeded that of one tiny unit. It is now at least 0.1 MW.

## A line's shed, seconds before a loss

With repeated trips no longer skipped, 11 of a million simulated episodes fell to 47.6 to 48.7 Hz. The
repeat was incidental. A line had shed the feeders at the head of the balance list, the controllers were
down, and 7 s later a unit tripped. The rule counted the open feeders as its shed. That is right for
simultaneous events, but the surplus had gone. On the simulator's grids of two zones a line's shed exceeds
the headroom; at rated size it is 76 MW at most, against a gap of about 300 MW to the first stage.

My first thought was that the simulator's reset of the frequency at a return caused it. But governors
take up a surplus within seconds, and on version 0 minutes can pass. The rejected options were not built:

| option | outcome |
| --- | --- |
| Give the line a loss equal to its credits | No change of the rule. But two lines that share feeders, or one that recloses and trips, then shed for a deficit that does not exist: gigawatts on ACTIVSg2000. |
| Count an event as stale after some seconds | The entry would depend on times, and the proof would not cover it. |
| Alarm such sets | A shed secures them. |
| **Reserves: the balance passes over a line's entry** | Chosen. A simultaneous set sheds that much more. |

Only entries above 30% of the gap are reserves, so Bivarra's live table on seed 1 did not change, and the
public cases list under 0.4% more sets. The proof needed an envelope for each pair of a large loss and a
reserve. The extra shed of a pair of lines is not reserved.

## A snapshot during a reclose

Feeders normally close 0.6 s before the next snapshot. In a rated run on ACTIVSg2000 a table was overdue,
so they closed during it. 636 feeders showed a closed breaker and the load from before, which was none.
That passed as the first value after a reclose, and the true one then counted as a spike. The table lacked
2.5 GW, and a single shed 5 MW and left 105%. It was alarmed, but only because the wrong state happened to
overload two other branches. Such a reading is now estimated for up to 1.2 s.

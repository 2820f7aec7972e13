# A supply that returns while its shed stands

## Problem

The whole shed is then a surplus. The over-frequency reclose ends it only for 20 s after the trip, so a later return of the largest import takes the 20-substation grid to 53.85 Hz.
Within the 20 s, a return in one step still passed 51.5 Hz on meters with a 500 ms filter. And a second trip about 2 s after a return was shed for with no headroom, because the
measured frequency was still low.

## The time limit

The 20 s suit a shed that is too large, which shows at once. Every close also needs the [proof](close-on-proof.md) that the trip was the breaker's last operation.

| option | result |
| --- | --- |
| The leader orders a restoration when it sees the return | Not built. A step needs a table, which takes a second or more, and the limit is reached in 1.3 s. |
| Trip the returned supply | Not built. No entry may trip an import, and it would undo the repair. |
| A later close only above 51 Hz | Not built. On a slow meter the true frequency is then over the limit. |
| A default of one day, on the same proof | Built, and it cured every run below. Rejected in review: the proof does not see work that starts on an open feeder, and no person would decide that close. |
| **The default stays, and the setting can be up to a day** | Chosen. The fault remains under the default, and the known issues list it. |

## The rate

Sixty returns of the largest import in one step, 0.5 to 14 s after its loss, with filters of up to 500 ms:

| gain for each Hz of excess, per s | over 51.5 Hz | highest Hz | closes |
| --- | --- | --- | --- |
| 1, as before | 3 | 51.53 | 807 |
| 2 | 0 | 51.47 | 845 |
| 4 | 0 | 51.41 | 931 |
| **1, and 5 above an excess of 0.5 Hz** | 0 | 51.46 | 829 |

A uniform gain of 3 closed all six feeders of a unit test for a rise that stops at 51.25 Hz, in place of four. Such a rise comes from relief, which must stay open, so only a steep one got the gain.

## The headroom

The headroom was 0 from 0.1 Hz below nominal, whichever way the frequency was moving. After a reported return the returned power now counts as headroom, up to the full value.
In the directed case the second trip shed 69 MW in place of 123, and the peak fell from 51.27 to 50.76 Hz.

| option | result |
| --- | --- |
| Use the trend after any rise | Not built. Half of each swing is a rise, so a grid at its nadir would get headroom. The detector's report is the second source. |
| The step that the measured trend can absorb, after a reported return | My first version. It passed, until a change of the message order put a snapshot 12 ms after the report: the trend showed no rise yet, and the peak was 51.42 Hz. A table is now recomputed for a recovery, as for a loss. |
| Credit the whole surplus | Not built. It would spare all of the second shed, but the reclose can end the surplus within the table's life, and the loss would then get no shed. |

A return that comes over 10 s after its loss is not reported, so it keeps the old behaviour, which the known issues list.

## Outcome

Sixty runs each, on seeds that were used for the tuning: one of the three largest imports returns after 0.5 to 25 s. "After" has the setting at a day, and the first version of the headroom.

| | over 51.5 Hz | highest Hz | under the first stage |
| --- | --- | --- | --- |
| A return: before; after | 10; 0 | 53.85; 51.44 | 0; 0 |
| A return, and another trip 1 to 4 s later | 9; 0 | 53.13; 51.44 | 1; 0 |

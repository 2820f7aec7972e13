# Over-frequency: the causes, and a closed loop behind them

## The problem

In 236,005 random episodes, 753 exceeded 51.5 Hz. The median was 52.2 Hz and the worst 122 Hz. One hundred of
the failing seeds were replayed after each of the first three changes.

| change | seeds of 100 that still fail P9 or the secure grid |
| --- | --- |
| The simulated restoration keeps each unit's reserve | 66 |
| A supply is shed for by what it lost | 31 |
| Over-frequency reclose | 2, neither for over-frequency |

Three later sweeps of 118,000 new episodes each had none over the limit. A fourth, of 157,171, had two in one run, and five more
that needed the reclose with no excuse. Other parts of the scheme changed in between.

## The plant

A restoration returned all supply at once and left the governed units to absorb it, so they ran below zero. The loss
of such a unit raised the frequency with no shed at all. Dispatch now leaves each unit what its governor removes at
nominal + 3%, which is 15% of its capacity, and curtails the imports.

A stronger response of the generators to over-frequency was considered and rejected. Real plant often has one, but the
grid file does not state it, and it would have hidden wrong sheds.

The curtailment uncovered a new fault. The table for a reclose kept the curtailed import, and shed 98 MW for a loss of
223. The prediction now gives returning load first to the supplies that were lowered since it opened. A directed case went
from 48.70 to 49.19 Hz. Of the seeds that still failed, one needed the dispatch from before the first loss, and five passed once a
controller with no earlier dispatch used the model's.

## Sizing by the lost power

A unit that carried 10 MW was shed for as 55 MW. Only elements that had returned were sized by their report, and the
detector did that, although an event can be evaluated on another table than it names. The table now states each supply's power.

| option | result |
| --- | --- |
| Always use the report. | Not built. Two detectors report different values, and no entry would be the verified one. |
| Use it below 90% of the table's value. | Not built. The relief of two lines lowers a unit by 14% on the small grid, and a verified triple would lose its relief. |
| **Use it below 95%, less the governor's range.** | Chosen. A directed case went from 54.0 to 50.12 Hz, together with the plant's change. |
| Also shed more for a larger report. | Not built. A unit's report includes what it has picked up from the previous loss, which would count twice. Most of the 8 cases in 142 insecure episodes came from the reclose prediction. |

The report used to matter only to the local default. Once it could shrink a table's shed, three weaknesses mattered: two relays that
disagree, a first value that is caught in the decay (68 MW for 219), and a value that was scanned before a reclose (185 for 220). I
foresaw only the first. In each case the detector now reports no power, and the table's amount is shed.

## The reclose

The 30 seeds that remained had many causes: under-frequency stages after a fall of 2 Hz/s, a table and the default on two sides of a
partition, substations with different summed losses, make-up, and the handover between tables. In the first three no node can know the
total, so no forecast can bound it. But every substation measures the result.

| option | result |
| --- | --- |
| Slower stages | Rejected in [underfrequency-stages.md](underfrequency-stages.md): they lower the nadir. |
| Reclose at a fixed frequency | Not built. Tables plan for up to 51.45 Hz, and from there a surplus of 150 MW passes the limit in 50 ms. |
| The leader orders the reclose | Not built. Several causes come with a partition or no quorum. |
| **Each substation extrapolates its frequency** | Chosen. In the 26 replayed episodes in which it acted, the frequency peaked at 51.0 to 51.3 Hz, and 1 to 8 feeders closed. |

The lead is a third of the grid's time constant, so that a planned rise is not extrapolated past its real peak. It did not act in three rated
storms, of which one peaked at 51.30 Hz. Four frequency samples a second were enough. The gain and the minimum rate were chosen by
estimate and not tuned: the peaks show that it returns a feeder or two more than it must. It does not know which feeders relieve a
branch, and three of the 26 episodes ended with an overload.

A physics record used to end with a predicted peak, which knows nothing of the reclose. Dropping the prediction would have emptied the
test, since most restorations come before the peak. The simulated operator now waits while the prediction is over the limit. The
audit counts each reclose as a failure of the shed, so that it hides nothing.

## Other faults that the replays showed

| fault | change |
| --- | --- |
| A loss just before a snapshot left a standing surplus in it, and the headroom was granted twice. | Its deficit is added with the loss. 48.81 to 49.75 Hz in a directed case. |
| Two substations each rounded their share up: 440 MW for 300. | The rounding shares the quotas' budget. The default's results on the rated and public grids did not change. |
| A snapshot just after a reclose had an import's value from before it: 132 MW for 228. | Such a value is not trusted. That mended 3 of 7 seeds. Sizing for an unconfirmed jump, my first guess, mended none. |
| The scheme's time was an hour ahead of the meters. No reclose was confirmed, and the tables became empty. | Substations convert the time stamps. |
| A substation asked for missed losses only once it was degraded. | It asks from half of its table's life. Not measured alone. |
| A resumed substation used its default before it had read the queued bitmap. | It waits at least 3 ms. Not measured alone. |

## Insecure episodes that the audit excuses

Eighty new seeds had 142 insecure episodes.

| count | kind | could a design do better? |
| --- | --- | --- |
| 51 | No detector reported a loss. | Only by tripping on unvoted telemetry, which would be a second detection path. Not built. |
| 45 | An overload after up to three losses. Those read were both circuits of a corridor, a load step, an alarmed single or a missed target. | A later shed for any measured overload would cure some, but would exceed the committed entry (P5). |
| 20 | A low nadir after up to three losses. In most of those read, an event opened nothing. | |
| 18 | Four or more losses. | |
| 8 | A supply carried more than its table assumed. | Yes: the reclose prediction above. |

## Low nadirs from a wrong snapshot

| fault | change | nadir |
| --- | --- | --- |
| A leader was isolated just before its snapshot. Its table covered a loss that it had not heard, granted the headroom again and armed open feeders. | After 300 ms without any substation it withholds the table, and skips at most one slot. | Broad 7701532: 48.54 to 49.21 Hz. Focused 7703153: 48.57 to 49.40 Hz. |
| A snapshot mixed units' samples from before and after a loss, and put a unit of 55 MW at 17 MW. | A governed unit is estimated until it is measured after the latest loss of supply. | Broad 7705053: 48.69 to 49.37 Hz. Focused 7700598 passes too. |

Removing the headroom of an isolated leader's table was considered and not built: the table would still arm the open feeders. On 200 new seeds
the two changes left the number of failures at two.

## What remains

The default's stack needs a common summed loss and a common default. Substations that missed a loss, or that have not yet fetched a new
default, shed too much or too little. Equal shares of every loss would need neither, but would ignore the priorities.

The run over the limit is broad 7600718. A restoration closed only half of its feeders, two units tripped 127 ms later and were shed for
by the table's prediction, and every substation that had shed restarted within 0.7 s. Trusting the relays' values there would prevent it, but
would shed too little for such a loss after a healthy restoration. The reclose would have to survive a restart. That seed now peaks at 51.14 Hz, after changes
elsewhere, but it still sheds 80 MW for a loss of 36, so the cause remains. A reclose from the journal would need each trip to be durable within
the restart, and would have to act inside the 2 s after a start in which a substation refuses to close.

| low nadirs that remain | seeds | diagnosis |
| --- | --- | --- |
| The controllers lose the detectors and half of the substations just before a loss and a snapshot. | 7701137, 7705802 (focused) | The table covers the loss by its time. Waiting for every site would stop the tables in any partition. Coverage by `covered_counts` would be right, but changes the choice of version. |
| A line trips while the frequency is already low. | 7701668 (broad); 7700560, 7704833 (focused) | The frequency was at the episode's nadir before its event. The deficit is an earlier episode's. |
| The units are near 10 MW in a table that is 3 to 8 s old. | 7704964 (broad); 7700578, 7702975 (focused) | A unit later lost 27 to 75 MW. The shed is never raised for a larger report. |
| The frequency is between 49.17 and 49.36 Hz at the first event. | 7702333 (broad); 7701656, 7706316 (focused) | Not diagnosed further. |
| The local default sheds nothing for 342 MW. | 7705868 (broad) | The priorities were reversed while one zone could not send. Probably each zone held a default in which the other sheds first. |
| The local default and a table share an episode. | 7703671 (focused) | Not diagnosed. |

## An unmeasured unit

A unit's detectors were paused during a restoration, and it tripped with an import just after they resumed. The table sized its loss by a high estimate of 55 MW, and bounded the surplus against the same figure.
It carried 30 MW, so 205 MW were shed for 163 and a feeder reclosed. I first suspected the reclose relay's extrapolation, but the peak would have passed its threshold. The bound now uses the low estimate, from
the balance of supply and load. It still never cuts a shed below the high one.

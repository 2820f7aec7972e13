# Followers raised `table_disagreement` with no fault

**Found by** a developer (a model), in runs of the target size on many machines.

**How it showed.** On case2869pegase with units and 600 contingencies, followers reported differences such as 402 MW against 2,508 MW, and 107 against 47. The manual then advises restarting the leader.

**Cause.** The check compared the results of two optimizations, and one state has many valid plans. In `kept-tables-benchmark --follower`, with the same snapshot on both sides,
15 of 29 tables of that grid differed, 7 of stressed case2869pegase and 3 of stressed ACTIVSg2000. The entries that I examined were of these kinds:

- The leader had newer limits from its AC check than the last table had published.
- It tripped other units with nearly the same output, which needed 11 MW of feeders in place of 91.
- Both had kept the entry, and `required_mw` is then an estimate from its last review.
- The entry was insecure, and the two had filled the room under the safe surplus differently.

My first guess, that the leader's kept entries had gone stale, was wrong for these.

**Fix.** A difference counts only if the two states differ by more than skew: in the topology, a feeder's load, a unit's output, an element's flow, a zone's sheddable load or the headroom.
With equal states it counts only if the leader takes no action at all under the same AC limits, as with wrong ratings.
None of those 87 tables now differs, although the follower's snapshot is now 100 ms older.

| rejected | why |
| --- | --- |
| Wider tolerances | The differences reach a factor of 8. |
| Count only the same contingency three times in a row | Two entries differed in three of four consecutive tables. |
| Let the follower plan with the leader's inputs | The AC guards, the candidates and the bounds from earlier trims are in no table. |

**Cost.** A leader with the right measurements, whose calculation arms too much, or too little but not nothing, is no longer noticed by this alarm.

**Tests.** `ComputeTable.FollowerAcceptsAnotherPlanForTheSameState`, which failed before, and `ComputeTable.FollowerRejectsTheTableOfALeaderWithHigherRatings`.

# Judge a run by its physical outcome

**Problem.** The audit printed `PASSED` for a branch at 170% and for 48.37 Hz. Each had a valid excuse, so a change that made more episodes
insecure moved no count of violations.

**Decision.** The outcome is a reader of its own, of five ground-truth files. It has no excuse, and knows no table or promise, so it also totals
the records of another release. The exit status still follows the promises and `[expect]`: many scenarios exist to make the grid insecure.

**Rejected.** Counting the excused failures of "P8 secure grid" would have tied the totals to the audit's rules, and missed everything outside
an episode. A restoration that trips a stage has no episode, so the samples are counted too, as excursions.

## The test-only restoration

The test bed told its controllers to close every feeder at once, because its scenarios leave about 7 s between a restoration and the next loss.
That branch is deleted. Steps restored the largest shed of the 20-substation grid, 174 MW, in 19 s.

| option | result |
| --- | --- |
| Postpone the next loss until the restoration ends | Not built. It has no bound while a fault lasts, and lengthens every fault. |
| Let crews close the rest unasked | Not built. A test of a restoration would pass without one. |
| Only the physical plant | Not chosen. A restoration then takes minutes, with the frequency at its security limit, so every printed scenario changes its meaning. |
| **Keep `dispatched_pickup` for the plant alone** | Losses meet a partly restored grid. A scenario that needs the whole load says `close_by_hand`. |

A plant that takes up each close at once leaves the frequency exactly constant, which a controller treats as a frozen meter. Dispatch therefore lags by 5 ms.

Seeds 1 to 10, before and after, with no other change of behaviour but the alarm for large relief and the format level:

| | `broad`, one step | `broad`, steps | `focused`, one step | `focused`, steps |
| --- | --- | --- | --- | --- |
| Episodes | 159 | 159 | 165 | 165 |
| Under the first stage | 10 | 9 | 35 | 32 |
| Overloaded | 6 | 3 | 5 | 5 |
| MW shed | 24,689 | 21,290 | 21,694 | 21,509 |

The lower figures are no gain: the grid is lighter at the next loss. Releases must be compared with `dispatched_pickup = false`.

Of 103 pinned seeds, one got a violation: three losses during a restoration needed the reclose. Three known bugs were no longer reached by
their seeds. Deleting steps while the violation remained reduced two to 5 and 10 steps. The third could not be reduced below 84, and 270 variants of it
missed the bug. One reduced case was lost again at the next shift of the schedule, so these tests now try 16 orders of the messages.

## Disturbances

A run-down is a real loss from its start, but a deadline needs an instant. It is the vote of two relays that a fifth has gone. In 3 of 100 seeds a
detector reported one scan earlier, from another reference value, and the audit saw an invented event. In virtual time the earlier report now dates the loss.

The largest import of the 20-substation grid, 217 MW:

| disturbance | lowest, highest Hz | MW shed | feeders reclosed |
| --- | --- | --- | --- |
| Trip | 49.20, 50.00 | 174 | 0 |
| Run-down of 0.5, 2 or 5 s | 49.08, 50.75 | 174 | 0 |
| Run-down of 15 s | 49.11, 51.21 | 187, and 34 of make-up | 3 |
| Run-down of 30 s | 48.98, 51.23 | 177, and 48 of make-up | 3 |
| Run-down of 45 s | 49.14, 51.23 | 179, and 65 of make-up | 5 |
| Run-down of 60 s | **48.79**, 50.01 | 7, and 111 by the stages | 0 |
| Return after 0.5 s | 49.80, 51.41 | 174 | 8 |
| Return after 2 s, and a second trip 1 s later | 49.51, 51.32 | 388 | 11 |
| Trip, with filters of up to 1 s or a swing of 0.5 Hz | 49.20, 50.00 | 174 | 0 |
| Trip, with noise of 1% and 0.03 Hz | 49.15, 50.00 | 171 | 0 |
| Phase jump of -60 degrees over 100 ms, or -90 over 200 ms | 50.00 | 0 | 0 |
| Phase jump of -120 degrees over 250 ms | 50.00, 50.23 | 13 by the stages | 0 |

Seeds 1000 to 1099 of `disturbed` had 19 insecure episodes in 780: 13 under the first stage (47.46 Hz), 4 over the upper limit (52.02 Hz) and 2 overloaded.
There were 110 unexcused needs of the reclose, 22 unneeded make-ups, and 10 seeds whose run-down was shed for about 45 s late. Both overloads were new: a local swing
made the over-frequency reclose undo a line's relief. The audit got no excuse for any of them.

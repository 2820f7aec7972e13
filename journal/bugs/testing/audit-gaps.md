# The audit passed any shed on the local default, and failed some correct runs

**Found by** a review of the audit (a model), and by diagnosing the simulator's failures from their records.

| defect | how it showed | fix |
| --- | --- | --- |
| A shed on the default was judged only by the frequency. | Any amount and any unprotected feeder passed. | Bounds from the lost supply, and the published lists. `DefaultShedTest.*`. |
| Losses were taken in their true order. | 3 of 12 runs with 40 groups of losses within 2 ms had "missed" targets. The relays had detected them in another order, and the trips were that order's entry. | Losses within 10 ms take the history's order. `LossesWithinTheRelayDelayAreJudgedInTheOrderOfTheirDetection`. |
| A top-up had no deadline. | With the order corrected, `TopUpForSimultaneousEventsOnTwoVersionsTripsOnTime` passed despite trips after 167 ms. | A top-up is checked as a target is. |
| Withheld relief needed an alarm even if it was released at once. | Focused 1008: a loss of supply released it after 33 ms. | No alarm is due if the next second's last event withholds nothing. |
| The make-up's bound ignored a load step. | Broad 54: the load rose 8.7% in the 90 ms before the trips, which opened 237 MW that were last measured as 218. | The excuse that the episode's bounds have. `LoadStepExcusesAMakeupAboveTheEntryOnlyUntilItIsMeasured`. |
| A feeder counted as reclosed only if it was open 1.5 s before the snapshot. | Focused 72000008 and broad 72000068: a make-up relieved a real overload from feeders that had opened later than that. | Any time up to the snapshot counts. |
| A reused event ID on a wrong clock was matched to the earlier loss. | Broad 70000127: the history was right. | The time between two episodes counts. |

The bounds allow three standard deviations of the substations' rounding. That is wide on a grid of 20 substations, where the default
sheds 85 MW for a loss of 50 MW, and narrow on the rated one. They do not check the order of the shares in the stack.

The history's order first hid commands that preceded the loss which a slow clock had put first (focused 72000302). I also added an excuse
for a shortfall under mixed versions (focused 70000405), and removed it: that shed is wrong, and is now a known issue.

# A supply behind a radial line was shed for although the main island had not lost it

**Found by** an independent tester of the radial lines (a model), on real processes. The first two came with [the stated loss](../../stated-loss.md), and release 0.3 has the others.

| how it showed | cause | fix | test in `RadialSweep` |
| --- | --- | --- | --- |
| 173 MW for 111, at a gain of 0.7 | The line's measured flow was compared with a supply that included the gain, and the difference was stated as lost. | Both are without the gain. | `LineHasItsImportsShedAtAReducedGain` |
| 111 MW on the local default, for a line whose flow had reversed after its supply's trip | The flow's magnitude got the earlier sign. | The flows keep their signs. | `LineWhoseFlowHasReversedAddsNothingOnTheLocalDefault` |
| 148 MW for the trip of a line that fed its area | A line that counted nothing was taken for one that had not been measured. | A measured flow into the area leaves nothing to count. | `LineThatFeedsItsAreaShedsNothing` |
| 174 MW for 94, for a run-down that followed the line's trip | Any run-down made the line's flow count as unsteady. | Only one that had begun when the line opened does. | `ImportThatRunsDownBehindItsOpenLineAddsNothing` |
| 0 MW for 214, if the line of a balanced area had reclosed 0.6 s earlier | For 1.5 s the supply counted as separated, since the line's shed still stands. But that line had none. The third fix had widened this. | A line whose relays show power again separates nothing. | `ImportAfterTheLineOfABalancedAreaHasReclosed` |

Another case remains in the known issues: only the supply's detector applies the line's event, so it must have heard that. Nor does it see the reclose of a line that another site watches.

# A swing of the flows doubled a silent zone's shed

**Found by** an independent tester of the history (a model).

**How it showed.** A zone that could not send opened all of its 41 MW. With flows that swung by 5%, the make-up added as much again.

**Cause.** The area's balance allowed for drift and pick-up only. Two scans near a crest agreed, so the swing counted as connected load.

**Fix.** The swing is measured from the generators: those below their capacity then depart from their shares of the pick-up. That fraction of the flows across the border adds to the balance's error.

**Options.** I first required deviations on both sides of the median. With four measured generators the median was at one extreme, and the fault remained.
The spread of the frequencies also grows with any steep fall, since the meters scan at different times. Waiting for half a period would delay every make-up by 2 s.

**Cost.** During a swing, a silent area's small shed gets no verdict and no replacement.

**Test.** `SilentZone.SwingOfItsBorderFlowsCausesNoMakeup`.

# A supply whose power fell before its trip was shed for with 0 MW

**Found by** an independent tester of the core (a model), with mock relays.

**How it showed.** A fault held a 150 MW import at 25% for 300 ms before its breaker opened, or the power decayed after a
turbine's loss signal. 0 of 125 MW was shed, and the frequency reached 48.3 Hz.

**Cause.** The event reported the power of 100 ms before the loss, so the rule for a smaller loss applied. A picked-up power
element also denied the loss signal until the power was gone.

**Fix.** A supply reports at least its value of 750 ms earlier, because the grid lacks all of that. A fall by a fifth confirms its
loss signal. The detector learns from its tables which elements are supplies.

**Failed attempts.** The peak of the last 500 ms, for every element, failed the relay campaign, in which a flow that has stepped
down is the real flow. Lines keep the earlier rule, and the campaign, whose elements are not marked as supplies, is unchanged.
Looking back 1.1 s reported 20% too much in 4 of 100 simulator seeds. **Cost.** A supply that a shed has just unloaded is reported
at its earlier power.

**Test.** `VotingTest.AFaultBeforeTheOpeningDoesNotReduceASupplysLostPower` and
`AFallingValueConfirmsALossSignalAndAFailedRestartIsNoLoss`.

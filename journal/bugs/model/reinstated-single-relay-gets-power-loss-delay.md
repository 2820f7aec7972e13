# An element reinstated with one relay got the power loss delay

**Found by** an independent tester of the latest fixes (a model), by reading the code.

**How it showed.** An element with one relay and no `power_loss_delay_ms`, at a site whose inventory has three relays, got the delay when it was retired and reinstated. One power input that failed to 0 MW could then cause a false shed.

**Cause.** A regression of [an earlier fix](reinstated-line-lacks-power-loss-delay.md). It took the delay from the standard mapping, which has the inventory's relay count and not that of the restored element.

**Fix.** Only a restored element with more than one relay gets the delay, as in the standard mapping.

**Cost.** A line with one relay that is reinstated with one watched end has no delay to detect an opening of its far end, like a new one.

**Test.** `Reinstatement.ElementReinstatedWithOneRelayGetsNoPowerLossDelay`.

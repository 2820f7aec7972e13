# A line reinstated with one watched end missed a far-end opening

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A line with detectors at both ends was retired, then reinstated with one. Its far end opened, and 0 of 150 MW were shed.

**Cause.** The [restored mapping](../input/reinstated-element-loses-mapping.md) replaced the standard `power_loss_delay_ms`, which depends on the watched ends.

**Fix.** A restored element without a delay gets the standard one, with a note, [unless it has one relay](reinstated-single-relay-gets-power-loss-delay.md).

**Cost.** A delay that the site had removed on purpose returns too. A delay in the copy is kept even if both ends are now watched, since a relay without a contact needs it.

**Tests.** `Reinstatement.LineReinstatedWithOneWatchedEndGetsThePowerLossDelay`.

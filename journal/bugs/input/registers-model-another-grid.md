# Registers were accepted that describe another grid

**Found by** independent testers of the amount and of the tools (models).

**How it showed.** A feeder register with half of the case's load shed 50 of 275 MW. Feeders were put in another zone than their
row named. A column `Rating (A)` was read as MW, and a line's loss left 125%.

**Cause.** Load on no feeder was dropped, the `zone` column was never read, and any annotation of a header was ignored.

**Fix.** `rasctl` refuses each with its cause. A measured loss is also never sized below its meter.

**Cost.** Load that must not be shed has to be listed as protected.

**Tests.** `test_register_that_describes_another_grid_is_refused`, `Registers.RefusesAPowerColumnInAnotherUnit` and
`CrossChecks.LoadThatIsOnNoFeederDoesNotShrinkAMeasuredLoss`.

# An unknown frequency gave the headroom back after a loss

**Found by** the rerun of an independent tester's case in which paused controllers resume with queued telemetry (both models).

**How it showed.** In 1 of 3 runs, the first table after the pause armed 112 MW where 238 were needed. The grid was at about
49.3 Hz from an earlier loss, and fell to 48.77 Hz.

**Cause.** From reading, since that run's table was not kept: with every frequency late, the snapshot assumed nominal, and the loss
was older than the 5 s for which it counts by itself.

**Fix.** While no frequency is trusted, a loss of supply uses up the headroom for the time constant of generation control.

**Cost.** Without frequency meters, a second loss within a minute is shed for in full.

**Test.** `CrossChecks.UnknownFrequencyGivesNoHeadroomAfterALoss`.

# A restart with frozen frequency meters forgot the earlier steps

**Found** as the remainder of [an earlier fix](../detection/frozen-frequency-hides-steps.md), by a model.

**How it showed.** With every frequency meter frozen, all controllers restarted after a restoration's first step. The next step ignored it: 48.6 Hz.

**Cause.** The times of the closes were only in the telemetry, and a meter's first value after the restart counted as a change.

**Fix.** While a step is pending, the ledger gives the time of a close that the controller has not seen. Such a close counts as unseen until a meter has
changed after its first values.

**Cost.** A target that failed to open before the restart counts as such a close too, which can only make a step smaller.

**Tests.** `RestartDuringSteps.RestartWithFrozenFrequencyMetersForgetsNoStep` failed without the fix, with 205 MW closed after a first step of 89 MW.
`RestartWithLiveFrequencyMetersDelaysNoStep` shows that working meters release the next step.

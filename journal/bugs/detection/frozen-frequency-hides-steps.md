# Frozen frequency meters hid a restoration's earlier steps

**Found by** an independent tester of earlier fixes (a model), with mock equipment.

**How it showed.** With every meter frozen at 50.00 Hz and good quality, about 50 MW closed every 4 s, down to 47.5 Hz.

**Cause.** A constant value counted as a measurement of the earlier steps' effect.

**Fix.** While a step is pending, a close counts as unseen until some meter has moved after it. The rerun had a nadir of 49.25 Hz.

**Rejected.** Counting it after the last step too: a small close inside the meters' deadband would take the local default's headroom for four minutes.

**Cost.** Where no meter moves, the steps are as slow as with no meter.

**Test.** `Restorations.FrozenFrequencyMetersDoNotHideEarlierSteps`.
A restart of all controllers needed [a second fix](../storage/restart-forgets-steps.md).

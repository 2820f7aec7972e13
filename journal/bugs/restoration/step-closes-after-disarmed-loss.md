# A step closed after the loss of a disarmed supply

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A disarmed 41 MW unit tripped between a step's snapshot and its activation. The 49 MW still closed: 48.76 Hz, and a stage.

**Cause.** Only an armed event voided a close, although any loss uses the step's margin.

**Fix.** No close order leaves for a table if a disarmed event or a unit's opening has followed its snapshot. A later table plans the step again. The rerun had a nadir of 49.27 Hz.

**Limit.** A loss that the controllers have not heard when the order leaves still coincides with the step.

**Test.** `Restorations.StepWaitsAfterALossThatEndsNoRestoration`.

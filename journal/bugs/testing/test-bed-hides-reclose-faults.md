# The test bed could not show three faults of a restoration

**Found** by reviewers (models), in the code of the simulator and in a run that passed with a branch at 110.6%.

**Causes and fixes.**

- The audit excused any overload after a reclose during the event. It now needs a make-up, if healthy controllers could order one.
- Closing a shed feeder added no deficit. In virtual time it now does, while an element is out. With real processes it still stands
  for a restoration that dispatch has prepared, because tests restore seconds after a loss.
- The `restore` step repeated an accepted request, which would hide a lost order. `repeat = false` turns that off. Random seeds still repeat.

**Tests.** `InsecureGridTest.RecloseInFlightExcusesAnOverloadOnlyIfNoMakeupCouldBeOrdered`,
`GridSimulationTest.RecloseBeforeTheSupplyReturnsUndoesTheShed` and `Restoration.OneAcceptedRequestClosesEveryFeederDespitePacketLoss`.

# Committing a case reset the commissioned dynamics

**Found by** an independent tester of the operator's procedures (a model). A case was committed with its three registers, as documented. The inertia went from
1,600 to 3,200 MW s and the security limit from 49.6 to 49.2 Hz, and an import's shed fell from 309 to 263 MW.

**Cause.** The importer fills in what a case does not state, and the commit took those assumptions for changes.

**Fix.** The frequency model, an edited inertia, a participation that was set to 0, and each feeder's stage and protection come from the model in
service. This happens before the registers are read, because a register names a stage by its number. A case does state a capacity, so one that
differs is ambiguous, and is refused. So is an interconnector that would become a generator.

**Failed attempt.** At first a unit with the importer's inertia constant of 4 s counted as unedited. A second tester (a model) edited both values in that ratio, and the case reset them.

**Cost.** A new capacity must be committed in the exported model before the case. The exception is a 4 s unit at full output in both models, whose capacity follows the dispatch.
A positive participation follows the case's dispatch.

**Tests.** `ModelRequestTest.ACaseKeepsTheValuesThatItDoesNotState`, `ACaseWithAnotherCapacityIsRefused` and `ACaseDoesNotConvertAnInterconnectorToAGenerator`.

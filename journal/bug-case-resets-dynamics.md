# Committing a case reset the commissioned dynamics

**Found by** an independent tester of the operator's procedures (a model). A case was committed with its three registers, as documented. The inertia went from
1,600 to 3,200 MW s and the security limit from 49.6 to 49.2 Hz, and an import's shed fell from 309 to 263 MW.

**Cause.** The importer fills in what a case does not state, and the commit took those assumptions for changes.

**Fix.** The frequency model, an edited inertia, a participation that was set to 0, and each feeder's stage and protection come from the model in
service. This happens before the registers are read, because a register names a stage by its number. A case does state a capacity, so one that
differs on a unit with edited dynamics is ambiguous, and is refused. So is an interconnector that would become a generator.

**Limit.** A unit counts as edited if its inertia constant is not the importer's 4 s. With exactly 4 s its capacity follows the case, and the commit lists that change.
A positive participation follows the case's dispatch.

**Tests.** `ModelRequestTest.ACaseKeepsTheValuesThatItDoesNotState`, `ACaseChangesTheCapacityOnlyOfAUnitWithImportedDynamics` and `ACaseDoesNotConvertAnInterconnectorToAGenerator`.

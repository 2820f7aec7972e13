# A backup's ledger closed a feeder that a crew had opened

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup was taken while a feeder was shed. The feeder was restored, a crew opened it, and its substation was replaced.
After the backup was restored, a restoration closed it.

**Cause.** A substation without a journal follows the ledger, which is safe only if the controllers have watched the breaker all along.

**Fix.** A controller whose log has no table from the 7 s before its start puts every earlier opening in doubt, unless the substation
reports it as a trip.

**Rejected.** Doing so at the upgrade from 0.1 too would strand every shed feeder, since those journals have no openings.

**Cost.** A feeder must be closed locally if its substation has lost its journal and all controllers have been down for 7 s.

**Test.** `Restorations.LedgerOfABackupIsRestoredOnlyWhereTheSubstationAgrees`.

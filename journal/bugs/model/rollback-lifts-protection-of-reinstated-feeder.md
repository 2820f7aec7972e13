# A settings rollback lifts the protection of a reinstated or renamed feeder

**Found by** an independent tester of the latest fixes (a model).

**How it shows.** A feeder was retired at the target revision, or had since moved back and been renamed. The rollback lifted its protection and listed that change, and a loss opened it. A rollback to before a move also kept a later inhibit.

**Cause.** A rollback takes the target's exemptions for every ID that existed then, even a retired one, and the current ones for later IDs. It recognizes a move only by an unchanged name.

**Still open.** No fix was tried. The model does not link the IDs of a moved feeder, and the replay of a logged rollback must not change.

**Tests.** `MovedFeederRollbackTest.RollbackKeepsTheProtectionOfAReinstatedFeeder`, `RollbackKeepsTheProtectionOfARenamedFeeder` and `RollbackToBeforeAMoveLiftsALaterInhibit` are expected to fail.

**Since replaced** by [asset keys](../../asset-identity.md), with their own tests.

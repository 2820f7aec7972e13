# A settings rollback to an expired model changes a moved feeder's exemptions

**Found by** an independent tester of the latest fixes (a model).

**How it shows.** After 34 later commits of the model, a rollback lifted the protection of a feeder that had moved back, and a loss opened it. Another inhibited a moved feeder that neither revision inhibits. The second is a regression of [an earlier fix](settings-rollback-lifts-exemption-of-moved-feeder.md).

**Cause.** `make_rollback_settings` compares with model 0 if the target's model has expired. A feeder that was already retired at the target then seems to have moved since.

**Still open.** No fix was tried. An expired model does not store which feeders were retired. Skipping the rule for it would lift the protection of a feeder that moved back to an earlier ID after the target.

**Tests.** `MovedFeederRollbackTest.RollbackToAnExpiredModelKeepsTheProtection` and `RollbackToAnExpiredModelAddsNoInhibit` are expected to fail.

**Since replaced** by [asset keys](../../asset-identity.md), with their own tests.

# A settings rollback lifted the protection of a feeder that had moved back

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A feeder was protected in the target revision and in every later one. After the rollback, the next loss opened it.

**Cause.** The stored revision was applied by ID, and the feeder had another ID then.

**Fix.** The accepting controller applies the rule for a moved feeder, and submits a result that differs as a change of the settings. Changing how a logged rollback is applied would have made builds diverge.

**Cost.** The audit log calls such a rollback "change settings". The rule needs the model of the target revision, so it can miss a move once that model is no longer stored. The preview lists the change.

**Tests.** `ReturnedFeederTest.KeepsItsExemptionsInASettingsRollback`.

**Since replaced** by [asset keys](../../asset-identity.md), with their own tests.

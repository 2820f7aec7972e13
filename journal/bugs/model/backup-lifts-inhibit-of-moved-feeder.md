# A restored backup lifted the inhibit of a feeder that had moved back

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A feeder was moved, inhibited, backed up and moved back. After the restore, the next loss opened it.

**Cause.** The leader's recovery of the deployed model carried over only the protection of a moved feeder.

**Fix.** `recover_settings` carries over the inhibit too.

**Cost.** None.

**Tests.** `ReturnedFeederTest.KeepsItsExemptionsAfterARestoredBackup`.

**Since replaced** by [asset keys](../../asset-identity.md), with their own tests.

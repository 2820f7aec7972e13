# A rollback on controllers of release 0.2 lifted exemptions

**Found by** an independent tester (a model).

**Effect.** The new `rasctl`, which an upgrade installs first, said that a rollback keeps the exemptions. The old controllers lifted ten.

**Cause.** Only newer controllers keep them.

**Fix.** At format level 0, `rasctl` computes the resulting settings and commits them as an ordinary change.

**Test.** `test_new_rasctl_keeps_exemptions_in_a_rollback_on_old_controllers`.

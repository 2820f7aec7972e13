# Restoring an older backup ended the protection of an added site

**Found by** an independent tester of the operator's procedures (a model). A site was added after the backup. Until the model was committed again, that site's
200 MW loss shed nothing, against 150 MW with no controllers at all, and `status --wait-healthy` passed. `keys status` failed with a JSON exception.

**Cause.** The restored controllers knew only the backup's model. Their tables, which lack the contingency, replaced the field's newer local default.

**Fix.** `model provision` puts the model and the settings in each controller's directory. A leader whose history is older, by both revision and
commit time, commits that model before it computes a table. Added elements get the file's settings, and the others keep the backup's.
Any commit after the restore is later than the file, so a second leader or a restart cannot revert one. `keys status` lists an unknown node as not heard.

**Rejected.** Computing no table until an engineer commits: it puts the whole grid on the local default. Using the default only for contingencies that a
table lacks: one episode would mix two versions.

**Limit.** It needs the controllers' directories from the deployment, which the restore procedure now copies. With older files the manual commit is still needed.

**Tests.** `test_restore_from_backup_keeps_a_later_site_protected`, and `test_deployed_model_does_not_revert_a_later_revision_of_the_backup` for a file that is older than the backup.

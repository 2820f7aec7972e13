# A committed local default kept the first provisioning's ratings

**Found by** a developer (a model), as the remainder of [another fix](../input/second-provisioning-drops-settings.md).

**How it showed.** After a settings change and a second `rasctl init` with other ratings, the local default stayed as it was until the next settings revision.

**Cause.** Model revision 0 is read from `grid.json`, and a committed default does not record which file it was computed from.

**Fix.** A controller whose `grid.json` has ever differed from its `first_grid.json` computes the default once when it first leads, and commits it if the content differs.
A digest in the stored table would have changed the log's format. A check by every leader would have added a computation to every first failover of every deployment.

**Cost.** An empty file, `first_grid.changed`. With it, and until the model's first revision, each controller process computes one more default. A controller
with a new data directory does not know of the change, so the check waits for another leader.

**Tests.** `LocalDefaults.CommittedOneIsComputedAgainAfterASecondProvisioning` was an expected failure. It changed only the provisioned default's ID,
and now changes the ratings and checks the content. `test_committed_local_default_follows_each_provisioning` covers the files.

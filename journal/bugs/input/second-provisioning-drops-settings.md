# A second provisioning replaced settings revision 0

**Found by** an independent tester of the latest fixes (a model). After the documented `rasctl init --grid first_grid.json`, a loss opened two feeders that the first register had inhibited.

**Cause.** Until the first snapshot, revision 0 and its local default were read from the node's files at each start.

**Fix.** A controller takes a snapshot after the first table. A replaced controller gets it from its peers, and the field fetches the stored default.
A copy of the file in the data directory would have covered neither. The refusal that names this procedure now says which inventory it needs:
`init` refuses one with a detector site that was added later.

**Cost.** One small snapshot.

**Test.** `test_inhibits_of_the_first_register_outlast_a_provisioning_without_it` failed without the fix.

**Regression.** Another tester (a model) saw that the snapshot then kept a default for the first provisioning's ratings. The leader now computes a new one
if the stored default is a provisioned one other than its own. `LocalDefaults.OneOfAnEarlierProvisioningIsComputedAgainOnce` failed without that.
A default that a leader has committed needed [another fix](../local-default/committed-default-keeps-old-ratings.md).

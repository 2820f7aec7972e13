# A substation applied its data to renumbered feeders

**Found by** a developer (a model), as a gap in the controllers' check of [a second provisioning](../input/second-provisioning-misreads-data.md). A substation with a copied
`deployment_id` started, and read its journal and stored default with the new IDs.

**Cause.** Its files did not say which feeder an ID stands for.

**Fix.** `rasctl init` writes the IDs and names to `first_feeders.bin`, and the data directory keeps a copy. The comparison is the controllers', so names
may change. The IDs in `node.toml` would not do: they change with the model, and do not show a new order within the substation.

**Cost.** One small file. A deployment of an earlier build lacks it, and is not checked.

**Test.** `Provisioning.SubstationWithACopiedIdRefusesTheDataOfRenumberedFeeders` was an expected failure before the fix.

**Regression.** The fix made [an upgraded substation adopt a wrong order](../storage/upgraded-substation-adopts-wrong-order.md).

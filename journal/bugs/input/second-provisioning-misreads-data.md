# A second provisioning gave the stored IDs to other feeders

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `rasctl init` was run again with the register sorted by substation, and the old `deployment_id` was copied, as the
manual allows. The scheme was healthy, and a loss opened two protected feeders. If a feeder had been committed in between, every controller aborted.

**Cause.** Revision 0 of the model is read from `grid.json` at each start. Only the `deployment_id` tied the store to it.

**Fix.** The data directory keeps a copy, `first_grid.json`. A controller refuses a model with other elements or another order, and
names the copy, from which `rasctl init` reproduces the IDs. A digest of the file would also have refused new loads and names, which
are harmless, and would have left no way to recover the order.

**Cost.** One more file, which is read at each start.

**Still open.** Data without the copy is adopted, so that earlier builds' data opens. Its log has IDs and no names, so two swapped names leave nothing to detect.

**Tests.** `tests/upgrade/test_second_provisioning.py`.

**Since fixed:** see the last wrong guess in [asset-identity.md](../../asset-identity.md).

# An upgraded substation adopted a wrong feeder order

**Found by** a tester (a model) of the [check for renumbered feeders](../model/substation-misreads-renumbered-data.md).

**How it showed.** A substation with an earlier build's data was started once on reordered files. Afterwards it refused the right ones.

**Cause.** Data without a copy of `first_feeders.bin` got one at the next start, although nothing showed that the data used those IDs.

**Fix.** A start writes the copy only into an empty data directory. Other data gets it with the first table. That table needs the keys of the
same `rasctl init`, and its controllers have checked that provisioning against their own data. Never writing the copy would have left upgraded substations unchecked for good.

**Cost.** Such data is unchecked until that table. Controllers whose own data lacks `first_grid.json` confirm any order, which is a known issue.

**Tests.** `SecondProvisioning.UpgradedSubstationAcceptsItsFirstOrderAfterAWrongOne` was an expected failure before the fix.
`test_upgraded_substation_stores_its_feeder_order_with_its_first_table` checks that the copy is still written.

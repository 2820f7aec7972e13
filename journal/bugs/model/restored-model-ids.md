# A restore from backup gave IDs another meaning

**Found by** an independent tester of the operator's tools (a model). After a backup, one feeder was renamed and a protected one added. The backup
was restored, and `authority/grid.json` committed as documented. The next loss opened the protected feeder, under the renamed one's name.

**Cause.** The commit recognized feeders by name. The renamed one looked new and took the next free ID, which the substation's mapping had for the added one.

**Fix.** The deployment's own file is recognized by ID, and its names are committed as renames. A copy of it elsewhere cannot be told from an edited
export, so a file that both renames a feeder in place and appends one is refused until `--rename` or `is_retired` says which is meant.

**Rejected.** Taking every name change in place for a rename: a replaced feeder would inherit the old bay's mapping. A marker in the file: deployed files lack it.

**Test.** `ModelRequestTest.TheDeployedModelKeepsItsIdsAfterARestore` and `ACopyOfTheDeployedModelNeedsItsRenames`.

# A damaged version in the store's header stopped the controller

**Found by** a tester (a model), as a lead that a developer (a model) reproduced.

**How it showed.** One wrong byte in `raft.sqlite` stopped every start, although other damage is moved aside. A format version that fell from 2 to 1 made every write fail instead.

**Cause.** SQLite reports an unknown schema format number as a general error. Any format version above 2 counted as a later release's, and version 1 was not compared with the table.

**Fix.** A schema format number above 4, a format version above 31, and version 1 with the column of version 2 are damage. Versions up to 31 are refused untouched, as before.

**Cost.** Later releases have 29 versions. Damage that gives 3 to 31 still stops the controller: that file can equal a later release's byte for byte. So does damage to the `deployment_id` in the header.

**Tests.** `RaftStoreTest.DamagedVersionInTheHeaderIsMovedAsideWhole` failed without the fix. `LeavesTheLastReservedFormatUnchanged` checks the refusal.

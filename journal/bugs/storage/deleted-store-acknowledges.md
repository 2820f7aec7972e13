# A controller acknowledged writes to deleted files, and two could share a directory

**Found by** independent testers of storage and of the interfaces (models). With three data directories deleted under running
controllers, a settings change succeeded with no alarm and was gone after a restart. Two controllers on one empty directory both
ran.

**Cause.** SQLite writes through its open descriptors, and nothing compared them with the paths. The only lock was the database's,
which does not exist before the first write.

**Fix.** The store locks the directory, and compares the inodes after each commit. If they differ, the write fails, and the next
one stores the whole state again.

**Cost.** Three `stat` calls for each write.

**Tests.** `RaftStoreTest.WriteToDeletedFilesFailsAndTheNextStoresEverythingAgain`,
`RaftStoreTest.RefusesAnEmptyDirectoryThatIsInUse`.

# A stream omitted an event with no reset

**Found by** an independent tester of the API (a model). A controller was cut off across an event and a compaction of the log.

**Cause.** A snapshot, and the entries that are replayed after one, add nothing to the feed.

**Fix.** Once the controller has caught up on such changes, every stream gets `reset` with the reason `gap`.

**Test.** `Tables.TheFeedReportsWhatASnapshotHasSkipped`.

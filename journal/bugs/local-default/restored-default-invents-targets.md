# An event got the targets of a backup's local default

**Found by** an independent tester of the operator's tools (a model). A loss shed 150 MW on a default that was newer than the backup. After the restore, its entry had 263 MW, and `shed_incomplete` was raised.

**Cause.** If the history lacked the default that a report named, it took its own.

**Fix.** The entry is then unknown, as for a version that is not held. The event keeps its confirmed trips.

**Cost.** It raises `unknown_event`. A detector that has restarted since its last table names no default, so the history's is still assumed.

**Test.** `ReplicatedState.EventOnALocalDefaultThatIsNotStoredGetsNoTargetsOfAnother` failed without the fix.

**Open.** `ReplicatedState.EventOfARestartedDetectorGetsNoTargetsOfABackupsDefault` is the expected failure for the remaining case.

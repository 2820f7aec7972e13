# EMS values were invalid for the hour after summer time

**Found** by an independent tester of the clients (a model).

**Symptom.** With `time_tags = "local"`, every measurement counted as 3,600 s old.

**Cause.** A clear summer time bit was left to `mktime`, which keeps its previous offset in the repeated hour.

**Fix.** Such a tag takes the host's offset at its arrival. Reading a clear bit as winter time would break the servers that never set it.

**Test.** `LocalTimeTags.AreReadRightlyThroughTheRepeatedHour`.

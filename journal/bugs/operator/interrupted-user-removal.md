# An interrupted removal left the user in the controllers' files

**Found by** an independent tester of the operator's tools (a model). `rasctl user remove` was killed after its first file. The repeat said that the user did not exist, and the user's token still shed load.

**Cause.** The authority's file, which the command reads, was written first.

**Fix.** It is written last. `Provisioning.InterruptedRemovalOfAUserCanBeRepeated` failed without that.

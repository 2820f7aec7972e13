# An ignored copy of a notice made a node drop its repeats

**Found by** a developer's review of the digests in notices (a model). No release has it.

**How it showed.** It was found by reading, and by counting signature checks in a storm: a detector made up to eight for each loss.

**Cause.** A node ignores a copy with the digest of a record that it lacks. The daemon had by then checked the copy's signature, and remembered its bytes as handled. It therefore dropped an identical repeat for 200 ms,
although the record had arrived meanwhile. The simulator has no such memory, so its nodes tolerated more loss than real ones.

**Fix.** `NoticeFilter` compares the digests first, and remembers only a copy that the node can use or does not need. [storm-notices.md](../../storm-notices.md) has the gain.

**Test.** `NoticeFilterTest.ShortCopyIsDueOnceItsEarlierEventHasArrived`.

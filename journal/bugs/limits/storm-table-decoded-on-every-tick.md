# After a storm, the leader decoded an old table on every tick

**Found by** a developer (a model), in a profile of 100 line losses at rated size in the simulator.

**How it showed.** Decoding was 171 of the 395 samples of the relief check, the largest item on the leader's main thread.

**Cause.** The cache of details evicted the lowest version. Relief is bounded by the table of the loss, so once six newer ones existed, each tick decoded that table and evicted it again.
The cache of whole tables evicted in the order of arrival, and with the table went its storm's entries.

**Fix.** Both evict the version that was read least recently. The details of 12 versions are kept, since urgent tables can come every second.

**Cost.** The memory of six more versions' details.

**Test.** `StormWork.OldVersionThatEachTickReadsIsDecodedOnce`.

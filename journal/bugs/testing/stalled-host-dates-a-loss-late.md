# A stalled host dated a line's loss after its trips

**Found by** a developer (a model), in a run on several hosts.

**How it showed.** The audit gave violations of P7 and P8: a loss that the history lacked, and trips with no loss. Both were one event, under two IDs.

**Cause.** Only the first of a line's two sites wrote its detection, with the earliest time in its host's shared memory. If the other end was on another host, that end's time was unknown to it.
When the first host stalled, the record was later than the scheme's own report from the other end. `unify_event_ids` allows 50 ms for that, so it did not match the two. The late time also shortened every measured latency of that event.

**Fix.** On each host, the first site that can see the loss writes it. The merge already kept the earliest line of each loss. The window of 50 ms and the audit are unchanged.

**Test.** `LossRecorderTest.HostWithOnlyTheSecondEndRecordsItsOwnDetection`. The run's records were lost, so the cause comes from reading the code, and the run was not repeated.

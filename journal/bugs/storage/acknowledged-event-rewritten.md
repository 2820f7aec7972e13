# A late or repeated report rewrote an acknowledged event

**Found by** independent testers of storage and operations (models). An event that arrived 70 s late turned another's entry from
version 5 and 206 MW into version 3 and 0 MW. After a restart of all nodes, a detector's new report changed an event from version
25 to version 0.

**Cause.** Any report replaced the stored one, and every change regrouped the later events and computed their entries again.

**Fix.** `record_revision.cpp` says when a record may change. It is provisional for four versions. A version that its trips
confirm never changes, and a report without the table or the power never replaces one with them.

The first attempt failed two simulator seeds. A late event within a stored episode split it in two, and an episode that kept its own
version raised no `mixed_versions`. Episodes are now listed by ID, not by adjacency, and are kept as a whole.

**Cost.** A very late event forms an episode of its own, even if it overlapped with a stored one.

**Tests.** `ReplicatedState.LateEventOnAnEarlierVersionLeavesAnAcknowledgedEntry`,
`ReplicatedState.ReportOfARestartedDetectorLeavesTheVersion`.

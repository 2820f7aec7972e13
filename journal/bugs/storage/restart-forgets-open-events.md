# A restarted field node did not know the open events

**Found by** the deterministic simulator on random seeds, among them focused 73000136.

**How it showed.** After a zone restarted between two losses, the second got the headroom again, and was short until the make-up.
A restarted substation also reopened 44 MW that a crew had closed, on top of their replacements.

**Cause.** An entry depends on the open events and on the tables that they used, and both are in memory only. A notice relays the
events, but not if its detector has restarted too. Nothing fetched the table of an event that had expired.

**Fix.** A table request has the sender's uptime until its table's snapshot is later than its start, and is repeated with each
heartbeat. Controllers and detectors answer with the events of the last 10 s from before that start. Every node fetches the tables
of its open events. An event that comes within two round trips of a start can still precede the answers.

A periodic multicast of the open events was considered, and would also cover partitions. It was not built, because it would also
spread events that no substation has shed for, and so move the next event's targets past feeders that are still closed.

**Cost.** A few more requests after each start, and an appended member of `TableRequest`.

**Tests.** `RestartedZoneKnowsTheLossThatIsStillOpen` and `RestartedSubstationSelectsTheSameFeedersAsARunningOne`.

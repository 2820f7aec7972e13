# A make-up did not count stages that had tripped during a partition

**Found by** the deterministic simulator, focused seed 97000223.

**How it showed.** After a late event, 69 MW of make-up took the shed 8% over the entry. In a directed scenario it was 266 MW for 216.

**Cause.** The controllers last saw a zone's feeders open. While it was cut off, a crew closed them and the under-frequency stages opened them.
Telemetry then showed no change of position, so the leader counted none of that load.

**Fix.** It also counts a stored under-frequency trip since the event, if the feeder is open and telemetry has no opening of it.

**Test.** `LateEvent.MakeupCountsStagesThatClosedAndTrippedDuringAPartition`. The seed passes.

# One added line redrew the zones

**Found by** an independent tester of the operator's tools (a model). Committing case1354pegase with one more line moved 831 of 1,212 substations
to other zones, and so to other priorities.

**Cause.** A case without zones is partitioned by its topology at every import.

**Fix.** Such a case takes the zones in service. A new substation joins a neighbour's zone.

**Cost.** To move a substation, edit the exported model or give the case zones.

**Test.** `ModelRequestTest.ACaseWithoutZonesKeepsThoseInService` failed without the fix.

# After an overloaded push, the field never caught up

**Found by** a developer (a model), in a cold start of case9241pegase without multicast, on 33 machines.

**How it showed.** Half of the nodes needed over 36 s for their first table, and 459 trips used the local default.

**Cause.** The push exceeded what the hosts carried, so no detector had a whole table, and only the controllers could repair it. Each node gave up its part after four unanswered requests, or when the next whole
push replaced it, and asked again for answers that were still queued.

**Fix.** Detectors serve incomplete tables, requests have a congestion window, and deltas follow a whole push: see [the design](../../mass-repair.md).

**Cost.** One node that lacks a large table needs two to seven round trips, not one.

**Test.** `MassRepair.*`, and `DeltaPolicyTest.NodesGetTimeToRepairATableThatHadNoDelta`.

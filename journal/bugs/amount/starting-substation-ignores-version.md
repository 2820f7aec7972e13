# A starting substation ignored the version that the second detector named

**Found** by the lead developer (a model), in a `focused` seed of the simulator.

**Symptom.** Two substations never commanded five targets of the event's version.

**Cause.** They had no table, but were not degraded yet. A restarted detector's report, which named no table, came just before its
partner's. They used the local default at once, which is final for an event. In the other order they would have used the partner's bitmap.

**Fix.** A substation that is not degraded waits for the hold before it uses the default.

**Cost.** The first default trip of a substation that has just started can come 85 ms after the detection, like any held trip.

**Test.** `SubstationTest.StartingSubstationWaitsForTheOtherDetectorBeforeItUsesTheDefault`.

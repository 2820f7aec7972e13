# A case discarded the settings of renamed zones

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a rename, a case with one new rating added the zones again under their numbers. A loss opened 100 MW in a zone that had been capped at 0 MW.

**Cause.** Zones are matched by name, and a case has only numbers.

**Fix.** A zone of the case that the model lacks takes the name of the unmatched zone with which it shares the most substations.

**Cost.** None known. Zones whose names were exchanged with each other still match by name.

**Test.** `ModelRequestTest.ACaseKeepsRenamedZones`.

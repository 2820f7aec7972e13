# A silent node's generator ignored its EMS value

**Found** by an independent tester of the clients (a model).

**Symptom.** A unit at 20 MW was estimated at 110, and the shed left a line at 108%.

**Cause.** Every generator of a silent substation was distrusted.

**Fix.** Not one whose current value is from the EMS.

**Test.** `GeneratorOfASilentNodeHasTheValueOfTheEms`.

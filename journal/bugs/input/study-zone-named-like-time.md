# The study ignored the column of a zone named DAY or HE

**Found** by an independent tester of the operator's tools (a model).

**Symptom.** The zone kept the grid's load in every hour.

**Cause.** The header was claimed as a column of the time, and then not used.

**Fix.** It is refused, with the header `zone DAY` as the remedy.

**Test.** `AZoneThatIsNamedLikeAColumnOfTheTimeIsNotIgnored`.

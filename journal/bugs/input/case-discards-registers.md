# Committing a changed case alone retired every registered feeder

**Found by** an independent tester of the operator's tools (a model). The manual said to give only the changed files. With one rating changed in
the case, all 24 feeders were retired in favour of the case's bus loads, and a 150 MW loss shed nothing.

**Cause.** A case is a whole model, and the model in service does not record which parts came from registers.

**Fix.** A case that has none of the feeders or contingencies in service is refused, with the option that it needs. Named groups are kept.
A second tester (a model) got past that with one feeder that kept its exported name, so a bus load that would replace any feeder is refused too.

**Not fixed.** A rating from a register cannot be told from a rating that changed in the case, so the case's rating wins. The commit lists it as a change.

**Test.** `ModelRequestTest.ACaseAlone*`.

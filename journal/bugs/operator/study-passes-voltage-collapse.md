# The study gave a state in voltage collapse the highest import

**Found** by an independent tester of the operator's tools (a model).

**Symptom.** A state with no AC solution had a limit of 800 MW, under "Every limit has passed the AC check".

**Cause.** The probe falls back on DC if no import has an AC solution. The live limit raises an alarm for that, and the study had none.

**Fix.** A limit of the study needs an AC solution. That costs one more power flow for each probe that passes.

**Test.** `AStateWithNoAcSolutionHasNoSecureImport`.

# The unit register ignored `Id`, and contracted another machine

**Found** by an independent tester of the imports (a model).

**Symptom.** The row `400,2` contracted `400_1`.

**Cause.** `id` is accepted for the export's sake, and nothing read it.

**Fix.** If no other cell names the machine, `id` must be its ID in the case.

**Test.** `AUnitsIdMustBeThatOfTheMachineAtItsBus`.

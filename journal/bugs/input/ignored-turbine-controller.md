# An ignored load controller or second governor armed too little

**Found** by an independent tester of the imports (a model).

**Symptom.** With `LCFB1` the armed shed left 48.5 Hz. With `TGOV1` and then `TGOV1D`, 110 MW were armed for 300.

**Cause.** An unsupported record was dropped, and the unit kept its supported governor.

**Fix.** Such a unit counts as blocked, with a note. The models are known by stems of their names, so a user model with an unrelated name is still ignored.

**Test.** `AnUnsupportedControllerOfTheTurbineBlocksItsGovernor`.

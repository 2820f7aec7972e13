# The study kept an import above the load, and started no idle unit

**Found** by an independent tester of the operator's tools (a model).

**Symptom.** A load of 250 MW had a secure import of 300. Another "could not be supplied" beside a unit at 0 MW.

**Cause.** Only units with an output were scaled, and a surplus was dropped.

**Fix.** Idle units in service share what is missing by capacity, and the imports give up a surplus.

**Test.** `AnImportFallsToALoadBelowIt` and `AnIdleUnitSuppliesWhatTheOthersCannot`.

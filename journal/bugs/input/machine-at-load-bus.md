# A machine at a bus of type 1 was imported as running

**Found** by an independent tester of the imports (a model).

**Symptom.** Its inertia and governor cut an import's shed from 110 MW to 10.

**Cause.** Only `STAT` was read, but PSS/E counts a machine only at a bus of type 2 or 3.

**Fix.** It is out of service, with a note.

**Test.** `AMachineAtALoadBusIsOutOfService`.

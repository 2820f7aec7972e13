# A substation's new zone lifted the protection of its feeders

**Found by** an independent tester of the operator tools (a model).

**How it showed.** Between the commit of a new zone and the substation's restart, an under-frequency stage opened a protected
feeder.

**Cause.** The substation read the protected feeders from the section of its old zone, which no longer listed them.

**Fix.** Once the model has changed, the default's header lists the protected feeders of all zones. Tables still arm nothing at
the substation until it restarts.

**Test.** `DefaultEngineTest.AFeederStaysProtectedIfAnotherZonesSectionListsIt`.

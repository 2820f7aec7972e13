# A zone cap disabled the over-frequency reclose

**Found by** an independent tester of the core (a model).

**How it showed.** In a capped zone an import returned 1.5 s after its shed, and the frequency reached 51.64 Hz.

**Cause.** To avoid inhibited feeders, the relay closed only those of the default's list, which a cap shortens.

**Fix.** It also closes a feeder that a table has opened which is newer than the default, and so has the same inhibits.

**Test.** `OverfrequencyRelayTest.ClosesAnUnlistedFeederUnlessTheSettingsAreNewerThanItsTable`.

# A table believed filtered meters that were still rising after a reclose

**Found by** an independent tester of the core (a model).

**How it showed.** With a 1 s filter, a loss 2.15 s after a restoration opened 275 to 333 MW for an entry of 212 MW.

**Cause.** After a reclose, only a reading under 10% of nominal was distrusted.

**Fix.** A reading below 97% of the load before the opening is estimated too, for up to 8 s, until it has not risen by 3% for 1.2 s.

**Cost.** A feeder whose load has really fallen is estimated for 1.2 s after its reclose.

**Test.** `Telemetry.FilteredMeterIsSubstitutedUntilItHasSettledAfterAReclose` and `FeederThatOpensBeforeItsMeterHasSettledKeepsItsEarlierLoad`.

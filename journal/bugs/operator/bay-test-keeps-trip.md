# A restoration closed a feeder that a crew had operated during a bay test

**Found by** an independent tester of the core (a model).

**How it showed.** A crew closed and opened a shed feeder while its bay published bad quality for 9 s. A restoration closed it.

**Cause.** An opening kept its cause through any length of invalid positions.

**Fix.** The trip is in doubt once an invalid sample does not read open, or invalid samples have arrived for over 5 s. An expired
subscription gives only one sample, so lost frames are still judged by the device's state numbers.

**Failed attempt.** A tester of the fix (a model) found two faults. It passed over an opening that a replaced substation leaves to the
ledger. It also counted a bay's silence as bad quality, so a reboot of 8 s stranded the feeder. Each interval now counts for at most one
telemetry period. The tests are `LongBayTestAfterTheLossOfTheJournalPutsATripInDoubt` and `RestartOfTheBayLeavesATripRestorable`.

**Cost.** Such a feeder must be closed locally, even if nobody moved it.

**Tests.** `RestorationTest.ClosedPositionOfBadQualityPutsATripInDoubt` and `LongBayTestPutsATripInDoubt`.

# One scan of a brief dip was a loss

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** Relays with no power element and a 500 ms scan caught a commutation failure of 100 ms. 210 MW were shed.

**Cause.** The held value outlasted the delay of 300 ms.

**Failed attempt.** A supply's vote waited for the relay's next scan. An independent tester (a model) then showed that a breaker which opened late in
that wait gave no event at all: 48.3 Hz. A missed trip is worse, so the wait was undone.

**Test.** `VanishedPowerTest.ADipInOneSlowScanIsNoLoss`, which is expected to fail.

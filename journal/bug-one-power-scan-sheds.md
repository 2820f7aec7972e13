# One scan of a brief dip was a loss

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** Relays with no power element and a 500 ms scan caught a commutation failure of 100 ms. 210 MW were shed.

**Cause.** The held value outlasted the delay of 300 ms.

**Fix.** `ScanEstimator` measures the scan from the value's changes, and a supply's delay outlasts the next one.

**Cost.** With such relays, a real loss is detected up to 250 ms later.

**Limit.** A steady value behind a deadband shows no scan. A line does not wait, since the event that explains its drop would be over 1 s old.

**Test.** `VanishedPowerTest.ADipInOneSlowScanIsNoLoss`.

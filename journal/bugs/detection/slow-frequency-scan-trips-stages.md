# One wrong scan of a slow frequency meter tripped its stages

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A meter with a 500 ms scan read 47.9 Hz once, at 50 Hz, and 31 MW opened.

**Cause.** An impossible step was blocked for 275 ms, whatever the scan.

**Fix.** It is blocked for the measured scan, if the frequency was steady before it and 2 Hz/s over that scan cannot explain it.

**Rejected.** A second scan for every pickup: with a 1 s scan it would delay every real trip by 800 ms.

**Cost.** A real fall of over 2 Hz/s from a steady frequency waits for the next scan.

**Test.** `SlowMeterTest.OneImpossibleScanTripsNothing`.

# A new loss was dated back after a LAN outage

**Found by** an independent tester of the fixes (a model).

**How it showed.** An import opened 30 ms after an outage of 1.5 s. It tripped nothing, or, if one detector had no outage, became
two events and tripped up to 275 MW for 150.

**Cause.** The fix for late relay messages took the largest possible age for the age.

**Fix.** The estimate is the middle of the missed states, and is never older than the last report of power. An old loss waits 200
ms, and is dropped if another detector has reported it.

**Test.** `LanOutageTest.ALossIsNewIfTheValueStillShowsPower` and `AnotherDetectorsReportReplacesTheEstimate`.

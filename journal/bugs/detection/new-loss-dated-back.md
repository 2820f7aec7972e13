# A new loss was dated back after a LAN outage

**Found by** an independent tester of the fixes (a model).

**How it showed.** An import opened 30 ms after an outage of 1.5 s. It tripped nothing, or, if one detector had no outage, became
two events and tripped up to 275 MW for 150.

**Cause.** The fix for late relay messages took the largest possible age for the age.

**Fix.** A loss is old only if the middle of the missed states is over 1 s ago, and no relay has reported power since. It waits
200 ms, and is dropped if another detector has reported it.

**Failed attempt.** With the middle as its date too, an old loss came after the under-frequency trips that it had caused, and 75
MW more was shed. It now gets the earliest date.

**Test.** `LanOutageTest.ALossIsNewIfTheValueStillShowsPower`, `AnotherDetectorsReportReplacesTheEstimate` and
`MessageOrder.AChangeAmongMissedScansIsRecentOrHasTheEarliestDate`.

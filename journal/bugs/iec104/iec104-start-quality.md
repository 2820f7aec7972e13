# A restarted controller sent false points with good quality

**Found by** an independent tester of the clients (a model). For 10 s `detector_site_lost` was off although the site was dead. For about 1 s, 18
protected contingencies were unprotected, and the import limit was 275 MW instead of 1,470.

**Cause.** A starting controller withholds the alarms about silent nodes, and takes a detector that it has not heard yet for lost. The points ignored both.

**Fix.** In that time, inactive alarms are invalid. So are the measurements and the protection states, until every field node has been heard. The view of the
field is also renewed when the controller becomes armed. An old view made the IEC 104 test read an import limit of 35 MW for 200 in 13 of 25 starts.
In 2 of 25 the first table still preceded the detectors' report of ready relays, so the test now waits up to 3 s for the contingency's protection.

**Test.** `SchemePointsTest.AStartingControllerVouchesForNothingThatItHasNotHeard`.

# A functional test mixed two versions and failed

**Found by** a check of a rated cluster's record, with an independent tester's checker (a model).

**How it showed.** One detector lacked the newest table. Five of 20 commands used version 112 and the others 111, and a healthy target was reported `unreachable`.

**Cause.** Tests are not in the event log, which chooses between reports. Each node kept the first report that it heard.

**Fix.** Substations and controllers rank the reports of a test as they do those of a loss.

**Cost.** None.

**Test.** `SubstationTest.FunctionalTestUsesTheNewerOfTwoDetectorsVersions` and `Requests.FunctionalTestIsStoredWithTheNewerOfTwoDetectorsVersions`.

# A functional test failed targets that were commanded on time

**Found by** an independent tester of the clients' record (a model).

**How it showed.** Two substations could not reach the controllers for 5 s. Their nine targets stayed "not commanded", while the event showed commands at 86 ms.

**Cause.** The test took silence for a failure, and was never reviewed.

**Fix.** A target is `unconfirmed` until its substation has been heard again for 4 s. Late confirmations change the result for two minutes.

**Regression.** An independent tester of the fixes (a model) showed late confirmations completing a test that had failed for a relay, which had
recovered since. A failed test now stays failed, and only its lists change.

**Cost.** None measured.

**Test.** `CommandOutcomes.FunctionalTestIsUnconfirmedUntilASilentSubstationReports`, which failed without the fix.
The tester's script passes now.

# Load pick-up after a reclose counted as drift for a minute

**Found by** an independent tester of the shed amount (a model).

**How it showed.** Twenty seconds after a restoration, a line shed 175 to 225 MW where 75 were needed.

**Cause.** The drift meter did not know which feeders had just closed.

**Fix.** The change of a feeder in the 30 s after its reclose counts only while it lasts. The rerun, with its manual shed in three
steps, shed 75 MW.

**Tests.** `DriftTest.PickupAfterARecloseCountsOnlyWhileItLasts`.

# A functional test stayed failed for an event that had arrived

**Found by** an independent tester of the clients (a model).

**How it showed.** The controllers heard no field node for 14 s after a test was ordered. It stayed at "no detector sent the test event", while the same
command listed all 49 targets on time.

**Cause.** [A failed test stays failed](functional-test-false-failure.md), because a relay's fault can have ended since. That also kept a finding that late evidence had refuted.

**Fix.** The event's arrival removes that finding, and no other.

**Cost.** None measured. The test is still `failed` until the event arrives.

**Test.** `CommandOutcomes.FunctionalTestCompletesIfOnlyItsReportsAreLate`.

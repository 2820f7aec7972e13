# One lost frame caused a second close onto a fault

**Found by** an independent tester of the restoration fixes (a model). It was a regression: the retry of a lost close command was new.

**How it showed.** A breaker closed onto a fault and reopened in 80 ms. The one GOOSE frame with its closed position was lost, and the
substation closed it again 2.2 s later.

**Cause.** The retry took "no closed position was received" for "the breaker has not moved".

**Fix.** The subscriber reports a gap in a device's state numbers. A gap, or any invalid position, ends the retries. The same mistake was in
the journal: a close did not wait for the record of its restoration, so a restart on a slow disk could repeat it. It waits now.

**Cost.** A close that is lost in an outage of both directions is not repeated. It is reported as failed, and needs a new restoration.

**Tests.** `RestorationTest.CloseIsNotRepeatedAfterALostState`, the tests after it, and `SubscriberTest.ReportsAStateOfWhichNoMessageArrived`.

# An action was dated 3.4 s before its request

**Found by** a check of a rated cluster's record, with an independent tester's checker (a model).

**How it showed.** An acknowledgement was sent 120 ms after all controllers had resumed from a pause. `/actions` dated it at the start of the pause, before a loss that had preceded it.

**Cause.** A request that may have waited through a pause gets the earliest time at which it can have been sent, so that an outdated restoration is refused. That bound was also stored.

**Fix.** The leader uses the bound for its decision, and stores the time of the decision.

**Cost.** An action is dated up to its forwarding delay after its arrival.

**Test.** `Requests.RequestJustAfterAPauseIsNotDatedBeforeIt`.

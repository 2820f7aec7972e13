# A stream announced one loss as two events

**Found by** an independent tester of the clients' record (a model).

**How it showed.** After a detector's restart, streams announced an ID that `/events` answered with 404, for 10 of 24 losses.

**Cause.** The two detectors numbered the loss differently. A controller announces the first number that it hears, and the leader had stored the other.
The controller then announced the stored ID too, and nothing withdrew the first.

**Fix.** It sends `reset` before the stored ID. The first ID is still announced, since reports are due before any commit.

**Test.** `EventIdentity.StreamIsResetOnlyIfAnAnnouncedIdIsReplaced`.

# After a restart, tripped targets became unreachable

**Found by** an independent tester of the clients' record (a model).

**How it showed.** Six targets had been opened by a manual shed just before a loss. After their restoration, a restarted follower's page showed them as `unreachable`.

**Cause.** They have no trip record in the event. The tracker ignored the stored list of such targets, and its status replaced the stored one.

**Fix.** The tracker reads that list, which corrects the stream too.

**Cost.** One lookup of the event at each review of its targets.

**Test.** `StoredHistory.ARestartedControllerKeepsATargetThatWasOpenAlreadyAsTripped`, which failed without the fix.

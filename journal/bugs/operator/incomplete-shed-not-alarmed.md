# A short shed was not alarmed without a quorum

**Found by** the project's [check of its promises](../../promise-check.md).

**How it showed.** With two of three controllers down and every breaker jammed, no `shed_incomplete` was raised. On the local default
it was not raised after the quorum's return either.

**Cause.** Only committed episodes were reviewed. And the review took a target of the default for open already if the episode was over 10 s old.

**Fix.** Each controller raises the alarm from its own reports until the event is committed. A late review compares the confirmed MW with the prediction.

**Tests.** `IncompleteShed.IsAlarmedWithoutAQuorum` and `OnTheDefaultIsAlarmedAfterALateCommit`.

# A recovery override was lost from the audit trail

**Found by** independent testers of operations and storage (models). Three of four overrides were listed after one controller
restarted before a leader existed. A repeated request got 200, then 409.

**Cause.** The request waited in memory for a leader.

**Fix.** The controller stores it with its vote, answers once that is durable, and submits it after every start until the log has
it.

**Cost.** The answer waits for one write.

**Tests.** `StoredHistory.OverrideIsRecordedAfterARestartAndAnsweredAgain`.

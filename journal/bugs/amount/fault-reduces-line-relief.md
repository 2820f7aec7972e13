# A fault reduced a line's relief on the local default

**Found by** a developer (a model), as the remainder of [the same bug for supplies](../detection/supply-power-falls-before-loss.md).

**How it showed.** A fault held a 300 MW flow at 75 MW for 200 ms. The event reported 75 MW, by which the default sizes its quotas.

**Cause.** A line reported its flow of 100 ms before the opening. A longer look back had been rejected, since a flow that has stepped down is the real flow.

**Fix.** The relays cannot tell the two apart, so the voter gives both values. An event that names no table reports the larger: too much
relief is within the default's budget, and nothing corrects too little. Any other event keeps the latest flow for the history, and its
notice carries the larger one in an appended member, for degraded substations. A copy that another node relays does not have it.

**Tests.** `DetectorTest.AFaultBeforeTheOpeningDoesNotReduceALinesFlowOnTheDefault`, `AFaultDoesNotReduceTheQuotaOfASubstationThatLacksTheTable`
and `DefaultEngineTest.QuotaFollowsThePreFaultFlowIfTheEventNamesAMissingTable`.

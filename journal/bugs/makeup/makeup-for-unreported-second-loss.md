# A make-up for an unreported second loss

**Found by** the deterministic simulator, focused seeds 7158 and 91000441.

**How it showed.** The audit reported a make-up for an event whose whole entry had opened.

**Cause.** The unit and its feeders had returned within 2 s, and it tripped again while its detectors were down. The leader saw the
unit out and the targets closed, and shed for that in the name of the first event.

**Failed attempt.** Ending the demand once the element had been closed for 1 s satisfied the audit. But 67 MW of make-up became
113 MW of under-frequency trips, so it was undone. The shed is right, and the audit is not.

**Test.** `AuditAcceptsAMakeupForAnUnreportedSecondLoss` requires that no stage trips, and that [the audit](../testing/audit-rejects-needed-makeups.md) accepts the shed.

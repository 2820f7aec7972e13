# An incident had no failure for the unreachable targets of its second loss

**Found** by an independent tester of the reports (a model).

**Symptom.** `failure_count` was 0 for six unreachable feeders.

**Cause.** A target was added only if its breaker had no operation anywhere in the incident.

**Fix.** Only an operation of the same episode, or an open position, accounts for it.

**Test.** `AnUnreachableTargetIsAFailureAlthoughItOpenedForAnEarlierLoss`.

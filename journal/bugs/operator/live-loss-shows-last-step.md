# The live view showed only the last step of a run-down

**Found** by an independent tester of the reports (a model).

**Symptom.** It gave 40 MW for a loss of 434.

**Cause.** It used the latest event alone.

**Fix.** The loss runs from the first of the partial losses that directly precede that event.

**Test.** `StandingLossIsTheSumOfARunDownsSteps`.

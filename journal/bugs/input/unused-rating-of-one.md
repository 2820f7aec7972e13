# An unused rating of 1 MVA replaced the real ones

**Found** by an independent tester of the imports (a model).

**Symptom.** Ratings of 1200, 1300 and 1 gave 1 MW. PSS/E's example `savnw` is written so.

**Cause.** Any rating over three times the lowest counted as a placeholder.

**Fix.** A 1 is unused unless the first rating is at most 1. Trusting the first rating instead would accept 5000 beside 100 and 130.

**Test.** `AnUnusedRatingOfOneMvaIsIgnored`.

# Dead substations counted as protection on the default

**Found by** an independent tester of the clients (a model). With 80% of the substations dead, contingencies went from unprotected back to on_default
when the table expired. The loss shed 0 of 535 MW.

**Cause.** An expired table decided the state before any target was looked at.

**Fix.** A target that is silent or out of reach leaves the contingency unprotected, with or without a table. The targets are those of the last
table, which only approximate the default's.

**Test.** `SchemePointsTest.AnExpiredTableDoesNotHideSilentTargets`.

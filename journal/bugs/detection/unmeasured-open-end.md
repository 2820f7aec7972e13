# A branch with one open end returned to the tables

**Found by** an independent tester of the core (a model).

**How it showed.** A branch was open at one end, whose bay then reported bad quality. Tables put it back in service, and the parallel
line's loss shed 16 of 45.5 MW and left 115%.

**Cause.** The trusted end decided alone, although it read closed at 0 MW, which says nothing about the other breaker.

**Fix.** An end's last open position holds while the far end carries no power.

**Cost.** If the end is closed while it is still unmeasured, the branch counts as open whenever its flow is within the meter's zero error.

**Test.** `CrossChecks.BranchWhoseOpenEndIsNoLongerMeasuredStaysOpenUntilItCarriesPower`.

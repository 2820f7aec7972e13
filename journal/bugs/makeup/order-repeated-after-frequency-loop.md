# A make-up was repeated after the frequency loop had shed

**Found by** the simulator: `broad` seed 35, on commit 29aaae70.

**How it showed.** 22 MW of make-up opened 0.5 s after the frequency loop had shed 93 MW, at 60% packet loss.

**Cause.** The leader died just after it had committed the order. The followers repeated it, since only a committed trip of the frequency loop ended an order, and nothing could be committed.

**Fix.** The substation's record ends the order from its arrival, as it counts everywhere else in the estimator.

**Test.** `Makeup.OrderIsNotRepeatedAfterAnUncommittedTripOfTheFrequencyLoop`.

# A failed restart or a short reclose shed twice

**Found by** an independent tester of the core (a model), with mock relays.

**How it showed.** A blocked link carried 15 MW for 80 ms and blocked again, or a breaker opened twice within 700 ms. Each case
tripped 275 MW for a loss of 150 MW.

**Cause.** Brief power behind a closed breaker always counted as carried power. A vote within the loss window was only postponed,
and still stood when the window ended.

**Fix.** For 60 s after a loss, power must last 250 ms to count. A vote within the loss window is consumed.

**Test.** `VotingTest.AFallingValueConfirmsALossSignalAndAFailedRestartIsNoLoss` and
`ASecondOpeningWithinTheLossWindowIsNoSecondEvent`.

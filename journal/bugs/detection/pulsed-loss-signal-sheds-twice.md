# A pulsed loss signal gave two events

**Found by** an independent tester of the fixes (a model).

**How it showed.** The signal lasted 1 s, the power ran down over 2 s, and then the breaker opened. Up to 200 MW tripped for a 125
MW entry.

**Cause.** Since a falling value confirms a loss signal, the vote comes while power still flows. The signal's end then counted as
a return to service.

**Fix.** Such a relay votes again only once its value has risen, or after 60 s.

**Test.** `VotingTest.APulsedLossSignalAndItsRunDownAreOneLoss`.

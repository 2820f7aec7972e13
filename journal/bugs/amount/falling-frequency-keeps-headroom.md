# A table granted its whole headroom while the frequency fell

**Found by** an independent tester of the core (a model), after a restoration.

**How it showed.** A snapshot saw 50.0 Hz, falling at 0.25 Hz/s. A `verified` single shed 21 of 73 MW, and the frequency reached 48.78 Hz.

**Cause.** The table predicted the nadir only after a known loss or close. A fall with any other cause counted only as far as it had already gone.

**Fix.** It also does so whenever the frequency is 0.06 Hz below its recent mean, and the trend predicts as much again.
With this change alone, the rerun shed 64 MW and held 49.37 Hz.

**Failed attempt.** The first version went by the slope alone, which 10 mHz of noise in the meters could trigger.
A fall from a steady frequency now counts only once it has reached 0.06 Hz, so the first test was given an earlier surplus.

**Cost.** An event during such a fall sheds more.

**Tests.** `Balance.CoversAnEventAtTheNadirOfAFallThatOnlyTheTrendShows`, which failed without the fix, `NoiseInTheTrendTakesNoHeadroom`
and `NoisyFrequencyMetersTakeNoHeadroom`.

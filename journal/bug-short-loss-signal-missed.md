# A run-down after a short loss signal was missed

**Found by** an independent tester of the core (a model).

**How it showed.** A turbine trip gave a 200 ms pulse, and the power decayed behind the closed breaker. There was no event: 0 of 79 MW, and 48.67 Hz.

**Cause.** The falling value confirmed the signal only while it was still set.

**Fix.** The relay remembers the signal for 10 s, or until a loss is reported.

**Failed attempt.** The third relay's signal arrives after the vote. It was remembered too, and voted again at the element's return. A fixed simulator seed showed the false shed.

**Tests.** `LostPowerTest.ARunDownAfterAShortPulseIsALoss` and `ARestartWithinTheRunDownTimeIsNoSecondLoss`.

# A run-down after a short loss signal was missed

**Found by** an independent tester of the core (a model).

**How it showed.** A turbine trip gave a 200 ms pulse, and the power decayed behind the closed breaker. There was no event: 0 of 79 MW, and 48.67 Hz.

**Cause.** The falling value confirmed the signal only while it was still set.

**Fix.** The relay remembers the signal for 2 s after its end, or until a loss is reported.

**Failed attempts.** The third relay's signal arrives after the vote. It was remembered too, and voted again at the element's return. A fixed simulator seed showed the false shed.
An independent tester of the fixes (a model) found more faults:

- With a memory of 10 s, a spurious pulse and a dip 6 s later shed 210 MW.
- Every signalled loss made the relay wait for a rise of its value. A block between two scans has none, so the next loss was missed.
- Reverse power counted as that rise, so the breaker's opening was a second event.
- A supply that settled at 60% was not watched for 60 s. It is now in service after 2.5 s without a fall.
- A block, and its opening 1.2 s later, were two losses if the value lagged: 473 MW for 210. A low power element now keeps the relay from voting for 2.5 s.

**Limit.** A spurious pulse on two relays and a dip of a fifth within 2 s look like a turbine trip.

**Tests.** `LostPowerTest.ARunDownAfterAShortPulseIsALoss` and `ARestartWithinTheRunDownTimeIsNoSecondLoss`.

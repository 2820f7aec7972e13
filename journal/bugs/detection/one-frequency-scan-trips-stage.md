# One wrong frequency scan tripped a stage

**Found by** an independent tester of the core (a model), with mock relays.

**How it showed.** One 250 ms scan read 48.5 Hz at 50 Hz, and 25 MW opened.

**Cause.** The scan's own retransmission counted as its confirmation.

**Fix.** After a step of over 0.5 Hz, a stage needs another measurement, or 275 ms without one.

**Cost.** After such a step, a 200 ms stage can take 275 ms. A longer wait would cover slower meters, but delay a real trip on a
meter with a deadband.

**Test.** `SubstationTest.OneWrongFrequencyScanWithItsRetransmissionTripsNothing`.

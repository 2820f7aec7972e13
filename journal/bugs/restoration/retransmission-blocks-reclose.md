# A retransmission disabled the over-frequency reclose

**Found by** an independent tester of the core (a model), with mock relays.

**How it showed.** With three scans a second and a repeat after 168 ms, nothing closed, and the frequency reached 52.04 Hz.

**Cause.** The repeat counted as a sample with no slope, so no two intervals in a row rose.

**Fix.** An unchanged value is ignored for 600 ms.

**Test.** `OverfrequencyRelayTest.ALateRetransmissionDoesNotInterruptARise`.

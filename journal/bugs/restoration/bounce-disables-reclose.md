# A contact's bounce disabled the over-frequency reclose

**Found by** an independent tester of the breakers (a model).

**How it showed.** Each contact read open, closed for 2 ms, and open. When the lost import returned 4 s later, no feeder reclosed, and the frequency reached 52.19 Hz for the control's 51.17. Release 0.3 does the same.

**Cause.** The proof of a trip allowed for 100 ms of bounce, but the breaker bank had its own test for a close, which did not. It then took the trip to be undone, for the reclose, the frequency loop and the local default.

**Fix.** `OpeningTracker::is_reclose` is the only test. A closed position within the bounce time counts once a later sample shows that it has lasted.

**Cost.** A real close within 100 ms of an opening is recognized with the next retransmission of the position.

**Tests.** `OverfrequencyRelayTest.ClosesAFeederWhoseContactBouncedAtItsTrip` and `ClosedPositionThatOutlastsABounceEndsTheTrip`.

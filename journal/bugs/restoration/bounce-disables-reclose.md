# A contact's bounce disabled the over-frequency reclose

**Found by** an independent tester of the breakers (a model).

**How it showed.** Each contact read open, closed for 2 ms, and open. When the lost import returned 4 s later, no feeder reclosed, and the frequency reached 52.19 Hz for the control's 51.17. Release 0.3 does the same.
The same bounce lifted the frequency loop's bound for a wrong meter: 24 feeders opened for 16. A bounce at a close was stored as an opening with no command.

**Cause.** The proof of a trip allowed for 100 ms of bounce, but the breaker bank had its own test for a close, which did not. It then took the trip to be undone, for the reclose, the frequency loop and the local default.

**Fix.** `OpeningTracker::is_reclose` is the only test. A closed position within the bounce time counts once a later sample shows that it has lasted.
An opening with no command just after a close is stated in the same way, with its first time, since a relay can really trip then.

**Cost.** A real close within 100 ms of an opening, or the reverse, is recognized with the next retransmission of the position.

**Tests.** `OverfrequencyRelayTest.ClosesAFeederWhoseContactBouncedAtItsTrip` and `ClosedPositionThatOutlastsABounceEndsTheTrip`, and `SubstationStatements.OpeningJustAfterACloseIsStatedOnlyIfItOutlastsABounce`.
`ClosesOnlyLoadThatItsOwnAutomaticTripHasOpened` closed a breaker by hand 1 ms after its trip, which is a bounce. It now waits 101 ms.

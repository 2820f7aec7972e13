# One lost GOOSE frame hid a loss

**Found by** an independent tester of the core (a model), with mock relays.

**How it showed.** The relays' time-to-live was twice their next interval. The LAN dropped one retransmission, and the import
opened 130 ms later. No event was sent, and the frequency reached 48.29 Hz.

**Cause.** Any expiry, however short, erased the input's history, so the element did not count as having carried power.

**Fix.** An input stays valid for the 500 ms coincidence window after its time-to-live.

**Cost.** A silent relay is alarmed and left out of the vote 500 ms later.

**Test.** `VotingTest.ABriefExpiryDoesNotHideALoss`.

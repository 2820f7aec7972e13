# The hold of a very late report left its command 13 ms

**Found by** an independent tester of the trip path (a model). It came with the hold that counts from a report's sending, and is in no release.

**How it showed.** With no quorum, both detectors paused for 340 ms. The command lasted from 387 to 400 ms, and a bay with an input filter of 20 ms stayed closed.

**Cause.** The hold could end 385 ms after the detection, but the command still expires with the event, at 400.

**Fix.** A hold ends at least the breaker's time before the event expires.

**Cost.** A report that is sent over 265 ms late, and not 300, gets less than the full hold.

**Test.** `NodeClock.HoldOfALateReportLeavesItsCommandTheBreakersTime`.

# Two relays never agreed on vanished power

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** Two working relays had no power element, and scanned every 480 ms. An import's power vanished with no event: 48.26 Hz.

**Cause.** The delay used 300 ms of the 500 ms coincidence window, so the votes of scans over 200 ms apart did not overlap.

**Fix.** Such a vote supports another relay's for 600 ms. It cannot start an event after its own window, because a line's vote would then outlast
the event that explains it. The original case now sheds 210 MW after 0.9 s, and reaches 48.86 Hz.

**Test.** `VanishedPowerTest.TwoRelaysAgreeAtAnyPhaseOfTheirScans`.

# A top-up shed again for feeders that had opened twice

**Found by** the deterministic simulator, focused seed 79. Later builds moved the schedule and hid it.

**How it showed.** In a storm over three versions, a 52 MW loss shed 118 MW, and the frequency passed 51.0 Hz.

**Cause.** A detector replays what the carried events have opened, and subtracts what the new table covers. For a covered event on a still older
version it subtracted that version's whole entry. That includes the feeders of earlier events, which a crew had closed and the carried events had opened again.

**Fix.** It subtracts only the part of the entry that the middle table did not cover. On the build that showed it, the loss then sheds 58 MW, at 50.1 Hz.

**Cost.** One more entry to evaluate for such an event. Until both detectors of a site are upgraded, the larger top-up can still open.

**Test.** `Handover.CountsAFeederThatACoveredEventHadOpenedBefore`.

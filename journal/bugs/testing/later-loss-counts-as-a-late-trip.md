# The audit took a later loss's trip for a late one

**Found by** a developer (a model), in a run at the stretch size.

**How it showed.** An event that had tripped nothing "waited 78,410 ms". The same supply was lost again 78 s later, and opened the same feeders.

**Cause.** A target's command was the first one after the loss, whichever loss it named. The violation of P2 was counted, but as lateness and not as a missing trip.

**Fix.** The command of a loss that comes after the event's life does not count for it.

**Test.** `PlantedViolationTest.TargetThatOnlyALaterLossOpensIsNeverCommanded`.

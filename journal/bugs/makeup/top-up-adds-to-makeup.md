# A top-up added to a make-up

**Found by** the deterministic simulator on a random seed.

**How it showed.** After the load fell by 15%, a make-up completed an entry. The next event, on the next table, topped the same
shed up again: 256 MW for an entry of 235.

**Cause.** The leader and the detector fill the same shortfall, and chose different feeders for it.

**Fix.** The make-up first takes the feeders that the newest table's top-up would open, so that the top-up finds them open. That needs
no message. A make-up that is planned before that table's commit can still choose others.

**First attempt.** The order of the candidates alone changed nothing: the last feeder exceeded the tolerance by 0.2 MW, so two
others replaced it. The make-up now rounds to the nearest of these feeders, as the top-up does.

**Test.** `TopUpCountsTheMakeupOfTheCarriedEvents`, now 240 MW.

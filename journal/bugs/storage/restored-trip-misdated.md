# A restored trip was shifted by the next boot's clock error

**Found by** an independent tester (a model).

**Effect.** A stage's trip that survived a crash was stored 57 years ahead after a boot in 1970.

**Cause.** The trip lost its mark as restored when it entered the confirmation queue, so the first correction of the time shifted it.

**Fix.** The mark belongs to the trip, and moves with it.

**Test.** `JournalledPickupKeepsItsTimeIfThePositionArrivesBeforeTheTime`.

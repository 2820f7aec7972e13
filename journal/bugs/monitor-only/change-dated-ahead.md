# After the time was set back, a live scheme made up nothing

**Found by** an independent tester (a model).

**How it showed.** The switch was set off on clocks that were 10 minutes fast. After their correction, a loss was stored as monitor-only, and its jammed targets were not replaced.

**Cause.** The position at an event was searched by the time of the change, which also orders the positions and so can lie in the future.

**Fix.** A change is in force from its commit, and for any active table that carries it.

**Rejected.** Moving the change back with the time. The substations would ignore it.

**Test.** `MonitorOnly.ReleaseAppliesAfterTheTimeIsSetBack`, `MonitorOnly.PositionThatIsDatedAheadAppliesFromItsCommit`.

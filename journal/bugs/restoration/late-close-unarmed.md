# Feeders that closed late were not armed

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A step closed just after the next snapshot, because the leader died or the breakers were slow. A line then shed 5.5 of 16.9 MW, and a branch stayed at 103%.

**Cause.** A listed feeder with no confirmed position was never armed, and the followers' orders left only 65 ms before that snapshot.

**Fix.** A feeder that the step lists again is armed last, as at its first listing. If it stays open, its counted load is absent, which equals a shed.
The followers join in after 150 ms instead of 450, but need a leader to confirm their state, so a step waits for an election. The rerun with a dead leader shed 17.7 MW, and left 97%.

**Test.** `Restorations.FeederThatClosesLateStaysAvailable`.

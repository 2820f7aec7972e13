# A leader that missed an event replaced its targets

**Found by** the [deterministic simulator](../../deterministic-simulation.md), and reproduced in 1 of 300 directed scenarios.

**How it showed.** Two lines tripped 300 ms apart while the leader heard no detector. 46.1 MW opened for a combined entry of 28.7 MW.

**Cause.** Two substations confirmed the second event, so it was committed. Only one confirmed the first, which then waits 1.5 s. Meanwhile the
targets of both looked as if a crew had opened them before the event.

**Fix.** A target that opened with a reported, uncommitted loss counts as pending. Other failures are replaced as before.

**Test.** `MissedEvent.TargetsThatItHasOpenedAreNotReplaced`.

**Pauses.** False make-up and default trips had also been seen on a [contended host](../../scenario-runner.md). In 300 simulated pauses of 20 ms to 1 s around
events, none used the default, and make-ups replaced only trips that the pause had prevented. `PausedNodes.CauseNoMakeupOrDefaultTripForACompleteShed` keeps that.

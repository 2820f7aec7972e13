# A restoration's load step tripped under-frequency stages

**Found by** an independent tester of the core (a model), on a mock plant whose frequency responds to restored load.

**How it showed.** On a simulated 1,000 MW grid with its import back in service, one restoration took the frequency below the first stage.

**Cause.** Every feeder closed at one table's activation. The test bed hid it: its supply takes up restored load at once.

**Fix.** Each table lists the load whose predicted nadir stays above the security limit (`load_pickup.cpp`). The step counts as a recent loss, so
that its table does not grant the same headroom to an event. Close orders leave 85 ms after the activation, since an event just before it has the previous table's headroom.
A restoration lasts while it makes progress, and `rasctl` waits for it.

While an element is out, each step is checked against the ratings as well as the whole, and one that fails holds the restoration. `StepThatOverloadsABranchIsHeldAlthoughTheWholeWouldRelieveIt` tests that.
It showed that the command stayed in progress with no reason: the review of the table took the held step for a deferred one. A review now defers nothing.

**Measured** on real daemons with the mock plant: a shed of 215 MW closed 52 MW first and then 3 to 14 MW at a time, with a nadir of 49.26 Hz.

**Failed attempt.** With a fixed life of 120 s, that restoration ended with 38 MW open.

**Rejected.** A refusal would strand a large zone. Enlarging the steps when the first one moves no frequency would trust a battery that the second one saturates.

**The test bed.** Its scenarios have about 7 s between a restoration and the next loss, which stand for minutes. Steps would leave feeders open and change every workload.
So its controllers are told that the plant dispatches the pickup. `dispatched_pickup = false` in a scenario gives the physical plant and the controllers that `rasctl init` provisions.

**Cost.** A fifth of the load takes over two minutes with a generation control of 60 s, and the frequency stays near the security limit meanwhile. A close comes about 0.1 s later.

**Limit.** A single feeder that exceeds the step closes alone, since no smaller step exists. A controller that starts more than 120 s into a restoration does not continue it.

**Wrong guess.** The physical plant first took a `close_by_hand` as one load step of every open feeder. Four of ten random scenarios then broke a promise within about 10 s of one. In virtual time that step stands for crews again.

**Tests.** `SteppedRestoration.*`, `SteppedRestorationSeeds` and `test_a_large_restoration_closes_in_steps_and_trips_no_stage`.

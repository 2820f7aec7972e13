# A recorded GOOSE message was accepted after the time-to-live

**Found by** a review of the documented limits (a model).

**How it showed.** In a unit test: once a publisher had been silent for its time-to-live, any of its old messages set the points.

**Cause.** The expiry erased the order, so that a device which restarts with a reset clock is followed.

**Fix.** `ReplayWindow` keeps up to 64 ranges in which both `t` and `stNum` rose, and a message inside one is always refused. A restart
has a low `stNum` for its `t`, and a step of the clock a high one, so both are followed.

**Rejected.** Refusing every earlier `t` shuts out a relay that restarts without a time source, for good. Remembering the states of a
wrong clock shuts out its second restart, which repeats them. A set of exact states covers only minutes of a scanning device.

**Failed attempt.** The first fix refused a relay that reset its counters in its first state and kept `t`, so a loss was missed. An independent tester
of the fixes (a model) showed that. State 1 is now accepted again while it is the latest.

**Cost.** 2.5 kB for each subscription.

**Limit.** A message from before the daemon's start, or from a clock that is over 60 s off, still looks like a restart.

**Tests.** `SubscriberTest.RefusesAReplayAfterTheTimeToLive` and `RefusesAReplayOfAnyStateOfAnEarlierRun`.

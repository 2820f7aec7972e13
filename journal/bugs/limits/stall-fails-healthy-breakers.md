# A stalled substation stated that healthy breakers had failed

**Found by** an independent tester (a model).

**How it showed.** A substation that was stalled for 165 ms after its commands stored 255 of 617 breakers as `breaker_failed`. All had opened in time.

**Cause.** The opening timeout ran after one batch of 16 packets, with the other positions still queued.

**Fix.** A substation reads its queued input before any timer, and the station LAN has a receive buffer of 4 MiB. If the check of a live command is over 15 ms late,
its timeout starts again, once, since the stall can have delayed the command itself.

**Options and wrong guesses.** Requiring a closed position from after the timeout would delay each real failure until the bay's next message, by up to 5 s.
The first version gave the test bed's breakers the large buffer too. After a pause they then recorded every queued repeat, for 70 ms, and delayed the others on their core.

**Cost.** One more `epoll_wait` for each timer. After a stall, a jammed breaker is reported 100 ms later.

**Tests.** `StalledOutcomeTest.BreakerThatOpenedDuringTheStallHasNotFailed`, and `RepeatedStallsDoNotHideAJammedBreaker` for the bound.

# A bounce of a closing breaker withdrew its trip command

**Found by** an independent tester of the breakers (a model). It came with the withdrawal of executed commands, and is in no release.

**How it showed.** A loss came while a restoration closed one of its targets. The contact read closed, open for 2 ms, and closed. The command was withdrawn after 5 ms, the feeder stayed closed, and the history said `tripped`.

**Cause.** The publisher took the first open position for the command's execution.

**Fix.** A move within 100 ms of the previous one withdraws the command only if it lasts until then.

**Cost.** A trip within 100 ms of a close stays asserted for the rest of that time.

**Test.** `CommandPublisherTest.BounceOfAClosingBreakerWithdrawsNoTrip`.

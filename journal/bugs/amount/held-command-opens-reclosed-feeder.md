# A feeder that was closed again opened twice for one event

**Found by** an independent tester (a model).

**How it showed.** Feeders that were closed 150 ms after their loss opened again: 38 openings for 29 targets, of which the history had 29.

**Cause.** A GOOSE command stayed asserted for its whole life of 400 ms, and a breaker that acts on the level obeyed it twice. A review found a second
cause. The trip engine judged "already commanded" by the breaker's last trip, which a stage or an order replaces, so the event commanded a slow breaker again.

**Fix.** The publisher withdraws any command, of any cause, for a feeder or a unit, when its breaker moves into the commanded position. That includes
a close, which could otherwise close onto a fault again. The trip engine keeps the date of each actuator's last event itself.

**Options and wrong guesses.** Withdrawing at any open position would drop the trip of a breaker that an earlier command is still closing. Withdrawing at the
next repeat saves a message, but leaves 8 ms.

**Cost.** One more GOOSE state for each position message. A substation that is stalled cannot withdraw a command, so a reclose during its stall still meets it.

**Tests.** `CommandPublisher.WithdrawsACommandOnceItsBreakerHasMoved`, `SubstationTest.OrderForASlowFeederDoesNotRenewTheEventsCommand` and the same for a unit.

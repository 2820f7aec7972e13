# A breaker that opened late in its command's life was replaced too

**Found by** the project's own campaigns, on stalled hosts.

**Cause.** The leader replaced a `breaker_failed` target at the command's expiry. A command that a stall had delayed could still open the
breaker then, and its report needs up to 130 ms more.

**Fix.** The leader waits for that report to be due, or for a closed position from after the breaker's last chance to open.

**Cost.** A make-up for jammed breakers starts up to 130 ms later.

**Limit.** A mechanism that opens later still looks jammed, and adds to its replacement.

**Test.** `Makeup.BreakerThatOpensAtTheEndOfItsCommandIsNotReplaced`.

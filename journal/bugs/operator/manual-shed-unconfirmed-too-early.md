# A failed manual shed was answered as unconfirmed

**Found by** a real-process test, after manual sheds had begun to wait for a table.

**How it showed.** With every breaker jammed, `rasctl shed` exited with 3 (unknown) in one of three runs.

**Cause.** The outcome was recorded as the last replacement order expired, before the substations' next scan could show the breakers closed.

**Fix.** It stays in progress for one report interval after that expiry, if a position is missing.

**Test.** `CommandOutcomes.ManualShedAwaitsThePositionsAfterItsLastOrder`.

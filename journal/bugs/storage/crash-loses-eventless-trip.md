# A crash lost the record of an under-frequency or manual trip

**Found by** the project's simulator.

**How it showed.** A substation that died within about 150 ms of such a command left no record, and no restoration closed an under-frequency feeder.

**Cause.** The journal was written 100 ms after the breaker's position had arrived. The controllers infer only the trips of events.

**Fix.** The command itself is journalled as soon as it has been sent. After a restart, an open position confirms it.

**Cost.** One more journal write for such a trip.

**Limit.** A crash before that write ends still loses the record. Waiting for the disk first would let a slow disk delay protection.

**Tests.** `RestorationTest.UnderfrequencyTripIsConfirmedAfterACrashBeforeItsPositionArrives`, and the two after it.

# A restart before the close stranded a restoration

**Found by** an independent tester of the restoration fixes (a model). It was a regression.

**How it showed.** A substation restarted between a close order and its table's activation, and closed nothing in 25 s.

**Cause.** The journal recorded "this restoration may have commanded the breaker" on the order's arrival, 850 ms before the command.

**Fix.** The record is written 100 ms, plus twice the last write's duration, before the close is due.

**Rejected.** Journalling the due time helps only a substation that is back before it. Writing after the command allows a second close
onto a fault.

**Cost.** One more journal write for a restoration. A restart within those 100 ms still needs a new restoration.

**Test.** `RestorationTest.CrashBetweenTheOrderAndItsActivationDelaysTheCloseOnly`.

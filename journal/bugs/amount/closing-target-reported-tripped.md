# A closing target was reported as tripped

**Found by** the deterministic simulator, broad seed 91000023.

**How it showed.** A loss came 1 ms after a restoration's close commands. A target was reported `tripped` while it was closed, 65 ms before its trip.

**Cause.** Any open position from after the detection counted as the trip, also one from while the breaker was closing.

**Fix.** If the table recloses feeders, a position counts only from the breaker time after its activation.

**Test.** `ClosingFeederIsNotReportedAsTripped`.

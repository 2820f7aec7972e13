# A make-up relieved an overload that a confirmed trip had ended

**Found by** the deterministic simulator, broad seed 136, at 20% packet loss. Later builds moved the schedule and hid it.

**How it showed.** 31 MW of withheld relief opened while the highest loading was 97%.

**Cause.** A 32 MW target had confirmed its trip, but its new position was lost. The leader takes targets as open only for 600 ms. After that its
power flow had the load again, and showed 104%.

**Fix.** The state for which an order is planned takes a current demand's confirmed trip as open, until a position from after the command arrives.
On the build that showed it, no make-up is ordered.

**Test.** `SmallerLoss.ConfirmedTripRelievesTheBranchAlthoughItsTelemetryIsLost`.

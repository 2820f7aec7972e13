# An early trip opened relief that an event in flight withheld

**Found by** the developer of the [shorter waits](../../trip-waits.md) (a model).

**How it showed.** During a hold, a supply's relief opened, and the winning version then withheld it.

**Cause.** The test for a near budget took each supply's own surplus with the whole headroom, which is granted only once. The early targets also applied that test only to lines.

**Fix.** The two events in flight share the unused headroom, and a supply's early targets wait too if the budget is near.

**Cost.** Near the budget, a supply that falls in a hold waits for its end.

**Tests.** `EarlyTrips.OmitASupplyWhoseReliefAnEventInFlightCanWithhold` and `SubstationStormTest.TwoSuppliesInFlightShareTheHeadroom`.

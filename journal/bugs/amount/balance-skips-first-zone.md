# Rounding gave back feeders of the first zone

**Found by** an independent tester of the shed amount (a model).

**How it showed.** A loss of a little over 100 MW shed one 150 MW feeder of the second zone, and none of the first.

**Cause.** The exchange of feeders minimized MW across zones.

**Fix.** Unless a branch binds, only the last zone that the shed reaches gives feeders back.

**Cost.** With coarse feeders it sheds more: 250 MW in that case.

**Tests.** `SmallGrid.BalanceTakesAllOfTheFirstZoneBeforeALargeFeederOfTheSecond`.

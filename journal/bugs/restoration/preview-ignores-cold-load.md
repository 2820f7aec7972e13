# A restoration by MW kept selecting a feeder that needed force

**Found by** an independent tester (a model).

**How it showed.** After 150 s, a large feeder had no obstacle, and each restoration of it failed.

**Cause.** The preview compared the load before the trip with the limit, and the planner its cold-load pickup.

**Fix.** The planner publishes its bounds, and the preview uses them.

**Rejected.** Applying the cold-load factor in the preview. It lacks the peak loads that the planner has recorded.

**Cost.** One copy of a number for each feeder, for each snapshot.

**Test.** `RestorationCommands.PreviewSkipsAFeederWhoseColdLoadPickupNeedsForce`.

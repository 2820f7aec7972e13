# A roster miscounts the events that used a table

**Found by** an independent tester (a model).

**How it showed.** Two imports on the other side of a split left 63 MW of shed for a third of 324 MW. 1.15 s after a table had shed on the roster's own side, a unit got 0 of 196 MW.

**Cause.** A roster's position moved by the whole loss of every event of the last 1 s, wherever it was shed, and by nothing for an older event on a table.

**Tried, and not kept.** The detector added what tables had opened in the roster's zones, and substations added no loss that named a table. On real processes that shed 323 and 197 MW.
Two things stand in its way:

- It changes a shed in seed 44 of the broad mix, whose later course then meets an open bug: a carried event had shed 116 MW where the new table needed 71 MW, and the total was 372 MW for an entry of 342 MW.
- A table opens feeders all over a zone, and a roster passes over whole substations. So the next shares can still fall on substations that are partly open, as they did in the simulator.

**Tests.** The expected failures `WanSplitOfOneZone.LossesThatATableShedsForElsewhereTakeNoShareOfARoster` and `WanSplitInTwo.RosterCountsOnNoFeederThatATableHasJustOpened`.

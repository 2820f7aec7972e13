# A make-up was repeated after other feeders had made up for its failures

**Found by** the simulator: `focused` seed 2, on commit cfe6e0c0.

**How it showed.** Five events shed 331 MW for an entry of 294. A make-up for a dead substation lost its first copies, and the leader died. The next event used a newer table, whose top-up replaced the same targets with 37 MW.
The followers then repeated the order.

**Cause.** An order was repeated whole for 1.5 s, whatever had opened since its plan. A make-up normally takes the feeders of the next top-up, but their substation had been down too.

**Fix.** Each repeat leaves out the smallest feeders, until they cover what has opened since for the same failures. Ending the whole order was the other option, but then one slow breaker would delay the replacement of a dead zone.

**Wrong guesses.** I first blamed two targets that opened late. That was a bug too, 582 MW for 524 in a test, but not this seed's. With the top-up counted, a controller that had just restarted still sent the whole order: it knew nothing of the last second. Such a follower now leaves the order to the others.

**Tests.** `RandomSeeds` with that seed, and `Makeup.RepeatedOrderLeavesOutTheTargetsThatHaveOpenedSinceItsPlan`.

# The local default exceeded a zone cap

**Found by** an independent tester of the core (a model).

**How it showed.** A line had shed in a zone capped at 60 MW. The controllers stopped, and the default added its whole share: 79
and 85 MW.

**Cause.** The default capped only its own list of feeders, and live tables open others.

**Fix.** Each table marks the substations whose feeders no longer fit in the cap with the zone's open ones. They lose their shares
and quotas, and the other shares move up. The original case then opened 50 MW.

**Test.** `LocalDefaultTest.AZonesOpenFeedersCountTowardsItsCap`.

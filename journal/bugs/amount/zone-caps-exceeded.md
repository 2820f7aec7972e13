# Zones lost more than their caps

**Found by** independent testers of the core and of the record (models).

**How it showed.** At 110% load, 267 MW opened under a cap of 250. A live table and the default together opened 85 MW under a cap
of 60, and two consecutive tables 88 MW.

**Cause.** Open feeders counted at their nominal load. Each table, and the default, chose its own feeders within the whole cap.

**Fix.** An open feeder counts at the load that it carried. The feeders of the default and of the previous table keep their part
of the cap. The reruns opened 248, 54 and at most 60 MW.

**Cost.** With caps, the singles are planned once more.

**Regression.** An independent tester of the fixes (a model) showed that the default's feeders filled the cap for good, so that a
line got no relief and left 111%. A single that needs other feeders now displaces them, one table later
(`SmallGrid.CappedZoneMovesItsFeedersToTheSingleThatNeedsThem`).

**Tests.** `OrderSettings.ZoneCapCountsOpenFeedersAtTheLoadThatTheyCarried`,
`LocalDefaultTest.LiveTableAndDefaultTogetherKeepAZoneWithinItsCap` and `LiveTableLeavesRoomInACapForThePreviousOnesFeeders`.

# An isolated controller denied an event with good quality

**Found by** an independent tester of the clients (a model). Through an event, its episode, event and alarm points stayed off and good.

**Cause.** Only the feeders and the measurements took their quality from the history.

**Fix.** Without a leader, an inactive event or alarm is not topical. An active one stays good.

**Test.** `SchemePointsTest.AnIsolatedControllerDeniesNoEventAndNoAlarm`.

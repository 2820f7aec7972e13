# A follower that reconnected removed an acknowledgement

**Found by** an independent tester of the clients' record (a model). A follower was isolated while `breaker_failed` gained a feeder and was acknowledged. On its return the alarm was active everywhere.

**Cause.** The follower dated the feeder by when it learned of it, which was after the acknowledgement.

**Fix.** An alarm about one event or command is acknowledged if the acknowledgement has all of its elements, whatever the times.
`Alarms.FollowerThatLearnsOfAnAcknowledgedElementLateKeepsTheAcknowledgement` failed without it.

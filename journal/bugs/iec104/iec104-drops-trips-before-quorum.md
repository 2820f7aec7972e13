# IEC 104 sent no change for trips between a restart and the first quorum

**Found by** an independent tester of the clients (a model).

**How it showed.** Two controllers restarted while the other three were down. They heard and reported 13 trips, but sent their masters only an untimed state once the quorum returned.

**Cause.** Every trip in the first caught-up view counted as one that a master may have acknowledged before the restart.

**Fix.** That holds only for trips that were commanded before the controller's start. Later ones are sent with their time tags.

**Test.** `SchemePointsTest.ATripBetweenTheStartAndTheFirstQuorumIsSentOnce` failed without the fix.

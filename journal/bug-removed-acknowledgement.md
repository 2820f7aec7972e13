# One follower deleted an acknowledgement everywhere

**Found by** an independent tester of the clients' record (a model). A follower heard no substation for 6 s, and the leader's unchanged node_silent
lost its acknowledgement.

**Cause.** To the follower the alarm had new elements, so it asked for the removal, and the leader always agreed.

**Fix.** The leader refuses while its own occurrence from before the acknowledgement stands.

**Still open.** A second tester (a model) showed that a leader that has restarted since the acknowledgement still agrees. It cannot tell this case from
an occurrence that really ended while it was down, and an alarm that is wrongly unacknowledged is the safer error.

**Test.** `SilentNodeAlarm.AFollowerThatHearsNoSubstationRemovesNoAcknowledgement`.

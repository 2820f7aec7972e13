# One follower deleted an acknowledgement everywhere

**Found by** an independent tester of the clients' record (a model). A follower heard no substation for 6 s, and the leader's unchanged node_silent
lost its acknowledgement.

**Cause.** To the follower the alarm had new elements, so it asked for the removal, and the leader always agreed.

**Fix.** The leader refuses while its own occurrence from before the acknowledgement stands.

**Second fix.** A second tester (a model) showed that a leader that had restarted since the acknowledgement still agreed. The request
now says when the follower saw the occurrence end, and the leader refuses if its own has stood since before that. A follower also asked
forever, so it removed the acknowledgement once it became the leader. It now takes three versions with no removal as a refusal, and
shows the acknowledgement again once its alarm has only the acknowledged elements.

**Limit.** A leader that was not watching at that time, or that has lost the field itself, still removes it. It cannot tell the case from
an occurrence that really ended, and an alarm that is wrongly unacknowledged is the safer error.

**Tests.** The suite `SilentNodeAlarm`.

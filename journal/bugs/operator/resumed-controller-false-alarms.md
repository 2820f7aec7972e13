# A resumed controller reported a healthy scheme as unprotected

**Found by** an independent tester of the record (a model).

**How it showed.** After a pause of 12 s, a follower sent five alarms and all 20 `unprotected` points over IEC 104 as on, with good
quality, for up to 0.25 s.

**Cause.** It counted its own pause as silence of the nodes. The grace period applied only after a start.

**Fix.** A tick that is 1 s late starts a grace period of 4 s, the time after which a node counts as silent. It acts as the one after a
start does, on alarms, IEC 104 quality and the API. Standing alarms stay on meanwhile, so that they keep their acknowledgements.

**Cost.** On that controller, an alarm can clear, or a real silence be alarmed, up to 4 s later.

**Test.** `Alarms.PauseOfAControllerNeitherRaisesNorClearsAnAlarm`.

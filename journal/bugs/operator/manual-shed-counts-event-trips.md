# A manual shed listed an event's feeders, and not its own

**Found by** an independent tester of the clients' record (a model).

**How it showed.** A loss came 20 ms after the request. The reply was `completed` with the event's feeders, and the shed then opened 112 MW of others that no command listed.

**Cause.** Telemetry showed the openings before any confirmation named their cause, and `completed` was never reviewed.

**Fix.** An opening with no confirmation keeps the command in progress until its order expires. A completed shed is reviewed while it can still order feeders, and a feeder that another shed opened stays out of it.

**Cost.** With a lost confirmation, the reply takes up to 3 s.

**Test.** `CommandOutcomes.ManualShedListsNoFeederThatAnEventOpenedFirst`, which failed without the fix.
The tester's script passes now.

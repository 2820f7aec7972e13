# Trips were inferred for a substation that was not running

**Found by** an independent tester of the restoration fixes (a model).

**How it showed.** A crew opened feeders while their substation was stopped, and an event targeted them. The history counted them as
tripped, after outages of 2 s and of 8 s. After the shorter one, a restoration closed them.

**Cause.** The leader infers the trip of a target that is open and unconfirmed, because a crash can lose the record. Nothing checked that
the substation could have commanded it.

**Fix.** No trip is inferred if the substation's telemetry was overdue at the command. At a clean stop the substation marks its journal as
complete, so it later reports such an opening as local, and refuses to close it. A command before the first position after a restart
proves no opening.

**Failed attempt.** That also lost real trips in 2 of 150 simulator seeds: a substation that had just started on an old disk commanded
them before its first telemetry. A trip in the last 600 ms of an outage is therefore stored, but not restored.

**Cost.** A substation that is cut off from the controllers, trips, and crashes before its journal write leaves a feeder to be closed locally.

**Limit.** A crash in the 600 ms before the event looks the same as a crash just after the command.

**Tests.** `Restorations.TargetThatIsOpenedWhileItsSubstationIsDownIsNeitherStoredNorClosed`, and
`RestorationTest.FeederThatOpensAfterACleanStopStaysOpenAndIsReported` with the tests after it.

# A failed frequency transducer tripped its stages

**Found by** an independent tester of the core (a model).

**How it showed.** A transducer for 45 to 55 Hz failed to 45 Hz with good quality. Its substation shed 29 MW on a grid at 50 Hz.

**Cause.** A step was blocked for one scan only, and any value above 80% of the stage was believed.

**Fix.** A value that is 2 Hz below the first stage within 200 ms of crossing it is invalid, for the stages, for orders and in the telemetry.

**Failed attempt.** The first fix looked for one step of 3 Hz, and blocked only the stages. An independent tester of the fixes (a model) showed that a
filtered transducer fails in two steps, and that the value still blocked a restoration, with no alarm.

**Limit.** A substation with no stage does not make this check.

**Tests.** `UnderfrequencyRelay.ATransducerThatFailsToTheEndOfItsRangeTripsNothing` and `ATransducerCountsAgainOnceItsValueMoves`.

# A failed frequency transducer tripped its stages

**Found by** an independent tester of the core (a model).

**How it showed.** A transducer for 45 to 55 Hz failed to 45 Hz with good quality. Its substation shed 29 MW on a grid at 50 Hz.

**Cause.** A step was blocked for one scan only, and any value above 80% of the stage was believed.

**Fix.** After a fall of over 3 Hz in one message, the value trips nothing until it moves. A first value is compared with the first stage.

**Tests.** `UnderfrequencyRelay.ATransducerThatFailsToTheEndOfItsRangeTripsNothing` and `ATransducerCountsAgainOnceItsValueMoves`.

# A unit's trip was lost in a crash

**Found by** an independent tester (a model).

**Effect.** A substation was killed as a replacement unit opened. No record of the trip or of the opening existed afterwards, and the unit was not shown as tripped.

**Cause.** Units had no `OpeningTracker`, so nothing journalled their positions, or stated an opening with no command.

**Fix.** Units use the feeders' tracker and statement. A unit that is found open after an unrecorded order is a trip with the evidence `order`. Any other is listed in `/unit-openings`, since programs expect a feeder in each item of `/openings`.

**Cost.** The statement needs format level 2. The journal keeps it in a member of its own, where a rolled-back substation cannot take it for a feeder's.

**Tests.** `UnitThatIsOpenAfterACrashIsAnUnobservedOpeningOnce`, `UnitOpeningIsHiddenFromRelease03AndStatedAtLevel2`, `OrderedUnitThatItsRestartedSubstationFindsOpenIsATripOnce`.

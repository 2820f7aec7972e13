# A unit's own loss was stored as tripped by the scheme

**Found by** an independent tester (a model).

**How it showed.** A line's unit trip was blocked, and the unit's own protection tripped it 300 ms later. The report showed no lost supply.

**Cause.** The detector attributed the loss by the table's entry alone.

**Fix.** It attributes none if the latest position that it had received before the event is monitor-only.

**Test.** `DetectorTest.ReportOfAUnitNamesNoLineWhoseTripWasBlocked`.

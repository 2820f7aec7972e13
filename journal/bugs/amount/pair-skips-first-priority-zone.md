# A pair of lost supplies skipped the first zone

**Found by** an independent tester of the tables (a model).

**How it showed.** 91 MW were shed in the last zone, although the first could have shed them with its line at 59%.

**Cause.** A bus went to the end of the balance list if shedding all of it would load a branch above 85%.

**Fix.** Only the feeders beyond that loading move. That exposed a second fault: rounding a shed to whole feeders took the first spare one, even if it overloaded a branch
and another would not. Harmless ones now come first.

**Tests.** `SmallGrid.PairTakesAsMuchOfTheFirstZonesBusAsItsLineAllows`; `Incidents.ShedThatWouldOverloadAnotherBranchIsMovedOrAlarmed` for the rounding.

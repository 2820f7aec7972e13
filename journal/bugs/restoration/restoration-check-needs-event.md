# A restoration was checked only while a stored event's element was out

**Found by** independent testers of the operator's tools and of the core (models).

**How it showed.** With a line out, a restoration loaded its parallel circuit to 118% if the line had been retired, or its event had been
lost in a restore from backup. With two unmonitored units out, 191 MW closed on 122 MW of reserve. A restoration that had failed for
lack of reserve closed 215 MW as soon as the operator shed 50 MW by hand.

**Cause.** The history decided whether to check, not the grid. The check counted a later manual shed as reserve.

**Fix.** It runs while any branch or unit is out, except those that the model has always had out. Meanwhile a later manual shed holds the restoration.

**Rejected.** Checking the intact grid too: a case with an overload at nominal load could then never be restored.

**Cost.** A grid with a retired branch or unit always has the check.

The frequency dip of the load step is [another bug](restoration-trips-stages.md).

**Tests.** `Restorations.OutageWithoutAStoredEventHoldsTheRestoration` and `ManualShedDoesNotReleaseAHeldRestoration`.

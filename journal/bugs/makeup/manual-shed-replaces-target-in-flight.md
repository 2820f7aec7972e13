# A manual shed replaced a target that had not failed

**Found by** an independent tester (a model).

**How it showed.** After a load step of 5%, on slow paths and disks, a manual shed of 20 MW opened 26.3 MW.

**Cause.** The targets were selected by their measured load, but those in flight counted with the table's older load. The difference was replaced.

**Fix.** They count with the larger of the two. While any target is in flight, only a failure causes a replacement.

**Cost.** A shed that is short because the load has fallen is completed once its last target has reported.

**Tests.** `CommandOutcomes.ManualShedAfterARiseOfTheLoadReplacesNoTargetInFlight`.

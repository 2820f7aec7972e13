# With filtered meters, the targets of a dead substation at the lost supply's site are not replaced

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** The substation at an import's site died just before the loss. The MW meters had a filter of 0.6 s. 144 to 187 of 218 MW opened:
48.63 to 48.75 Hz, and stages tripped in 3 of 4 runs.

**Cause.** The area's balance compares the lagging flows with the whole lost power, and takes the difference for a shed. That first verdict is kept, since
a later rise of the infeed can be other load.

**Not fixed.** No fix was built. It has the same cause as [a needless make-up](../makeup/filtered-meters-needless-makeup.md).

**Tests.** `DeadSiteIsReplacedWithSlowMeters` is expected to fail. `DeadSiteIsReplacedWithFastMeters` is its control.

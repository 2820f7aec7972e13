# A supply behind a radial line stated no loss although nothing had been shed for it

**Found by** an independent tester (a model), in five cases with no fault or with dead controllers. Release 0.3 had none of them.

| trigger | before | now |
| --- | --- | --- |
| The line recloses, and the import trips 0.9 s later | 0 MW for 648 | 645 MW |
| The import returns within its episode, and the line trips | 0 MW for 648 | 523 MW |
| The line trips during the import's run-down | 49.09 Hz | 49.27 Hz |
| On the local default, the line trips 0.7 s after one of two imports | 230 MW for 648 | 547 MW |
| A circuit that has just returned opens after its import | 857 MW for 648 | 525 MW |

The same change fixed two older ones on the local default: 0 MW for an import after a fast reclose of its line, and 875 MW if a line opened after both of its imports.
A line that trips just after a late return of its import now sheds within the deadline, and needs no report of that import.

**Cause.** The detector guessed from the table's flow whether the line had been shed for, and could only state all or nothing.

**Fix.** See [the stated loss](../../stated-loss.md#the-second-version).

**Tests.** `RadialSweep.*`, `RadialSweepOfControls.*` and `RadialSupplyTest.LineThatTripsJustAfterItsImportHasReturnedIsShedFor`.

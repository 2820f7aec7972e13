# A restoration undid a manual shed that came after its table

**Found by** an independent tester of the clients' records (a model). With a line out, 45 MW closed 0.3 s after a manual shed of 40 MW in the same zone had completed.

**Cause.** Only the table's snapshot checked for a later manual shed.

**Fix.** Each round of close orders checks too, and withdraws a held order, as for an inhibit.

A second tester (a model) read that only a controller that had seen a step would stop the steps. Any manual shed over two table periods after the request now does.
A third (a model) showed that a restart still resumed steps that an earlier shed had stopped: 76 MW closed. Every table from after those two periods now counts that shed too.

**Tests.** `Restorations.RestartResumesNoStepsThatAnEarlyManualShedHasStopped`, `RestorationModes.ManualShedHoldsTheRemainderOfASteppedRestoration` and `RestorationModes.ManualShedWithdrawsARecloseThatATableHasListed`.

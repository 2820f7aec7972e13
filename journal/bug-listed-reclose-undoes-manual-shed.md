# A restoration undid a manual shed that came after its table

**Found by** an independent tester of the clients' records (a model). With a line out, 45 MW closed 0.3 s after a manual shed of 40 MW in the same zone had completed.

**Cause.** Only the table's snapshot checked for a later manual shed.

**Fix.** Each round of close orders checks too, and withdraws a held order, as for an inhibit.

A second tester (a model) read that only a controller that had seen a step would stop the steps. Any manual shed over two table periods after the request now does.

**Tests.** `RestorationModes.ManualShedHoldsTheRemainderOfASteppedRestoration` and `RestorationModes.ManualShedWithdrawsARecloseThatATableHasListed`.

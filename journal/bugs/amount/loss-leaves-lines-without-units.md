# After a loss, lines stayed insecure although other units secured them

**Found by** a developer (a model), by comparing each table after a loss with a fresh one.

**How it showed.** On stressed ACTIVSg2000 with units, the loss of the largest import left 33 of 600 singles alarmed for two tables. A fresh table secured all of them. With 1,000 contingencies, a triple left 91.

**Cause.** A table only compares the candidates of the last search for units, which were for the earlier topology. The next search starts after that table, and takes seconds.

**Fix.** The first table of a new topology searches at once for up to 64 lines that its predecessor had secured. It takes the first set that secures each, and the background finds cheaper ones later.

| after the largest import's loss | singles alarmed: before; whole search; first set | added CPU ms: whole search; first set |
| --- | --- | --- |
| Stressed ACTIVSg2000 | 33; 2; 2 | 500; 320 |
| Stressed case2869pegase | 20; 7; 9 | 1,800; 780 |
| Stressed case1354pegase | 7; 3; 3 | not measured |

**Cost.** That time falls on the slowest tables. The lines that it secures also add their pairs. [Tables after a loss](../../tables-after-a-loss.md) has what remains.

**Test.** `KeptPlanTest.LineThatALossLeavesInsecureTakesUnitsBeforeTheNextSearch`.

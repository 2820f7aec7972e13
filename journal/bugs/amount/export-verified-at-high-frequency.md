# The loss of an export was judged from the nominal frequency

**Found by** an independent tester of the tables (a model).

**How it showed.** 8 s after one export's loss, a second was `verified` with a peak of 51.22 Hz, and reached 51.86 Hz.

**Cause.** The check used the safe surplus of a quiet grid, and the what-if started at nominal.

**Fix.** Both use the table's safe surplus, which is for the measured frequency. The table stores no frequency, so the what-if scales the rise beyond that surplus. It errs high: 52.26 Hz here.

**Cost.** Exports are alarmed while the frequency is high.

**Test.** `SmallGrid.LossOfAnExportIsJudgedFromTheMeasuredFrequency`.

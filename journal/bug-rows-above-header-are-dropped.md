# Data rows above a register's header were dropped

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A sort had moved the header among the rows. `rasctl import feeders` exited 0 and protected none of the 16 feeders above it, and a loss opened two of them.

**Cause.** Every row above the header counted as a title.

**Fix.** The file is refused if such a row fits the rows below: it fills at least two columns and all that they always fill, has no label, and has no text where they have only numbers or flags.
Reading those rows as data was rejected, since one of them can be a title.

**Cost.** A title that fits too, such as `Priorities,2027` above two columns, is refused with its line number.

**Tests.** `CsvTable.RefusesDataAboveTheHeader` and `SkipsATitleOfSeveralCells`.

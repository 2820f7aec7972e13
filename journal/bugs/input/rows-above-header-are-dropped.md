# Data rows above a register's header were dropped

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A sort had moved the header among the rows. `rasctl import feeders` exited 0 and protected none of the 16 feeders above it, and a loss opened two of them.

**Cause.** Every row above the header counted as a title.

**Fix.** The file is refused if such a row has the name or ID of a real element in its column, or a word such as `yes` under `protected` or `inhibited`.
A note lists every other skipped row of several cells. Reading those rows as data was rejected, since one of them can be a title.

**Failed attempt.** Inferring each column's type from the rows below refused titles such as `Revision,4`, and still dropped `Hospital,yes` above feeders with numbers as names. A second tester found both.

**Cost.** A title that fits too, such as `Approved,yes` above `feeder,protected`, is refused with its line number, unless its first cell ends with a colon.

**Tests.** `Registers.DataAboveTheHeaderIsRefused` and `ATitleOfSeveralCellsIsSkipped`.

# A tab-separated rating of 1.200 was read as 1.2 MW

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A spreadsheet's "Unicode text" with German digit grouping was committed a thousand times too small.

**Cause.** Only semicolons made a point ambiguous, but tabs are saved in every locale.

**Fix.** A point that can group thousands is a decimal point only between commas, or if another cell of the column shows it.

**Cost.** A tab-separated column whose numbers all have three decimals is refused.

**Test.** `CsvTable.NamesTheLineAndTheCause`.

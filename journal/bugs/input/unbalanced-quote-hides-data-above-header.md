# An unbalanced quotation mark hides data above a CSV header

**Found by** an independent tester of the latest fixes (a model).

**How it shows.** A row above the header had the cell `6" main`. The import skipped it and the rows before it, with no error or note, so a feeder was not protected.

**Cause.** `CsvTable` takes a malformed line above the header for a title, and keeps only the rows after it. The check for data above the header never sees the others.

**Fix.** Every line above the header is kept for the check. A malformed one is split without its quotation marks, and any of its cells can show it to be data.

**Test.** `Registers.DataWithAnUnbalancedQuoteAboveTheHeaderIsRefused`.

# A register with changed names replaced every feeder, despite its IDs

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A spreadsheet saved the exported names "007" as "7". `model commit --feeders` retired all 32 feeders and added 32. The next
loss shed 0 of 100 MW, and `restore --all` found nothing to close.

**Cause.** A commit recognizes feeders by name, and never read the `id` column.

**Fix.** It refuses a row whose `id` is that of a feeder which the commit would retire, if the row is at the same substation and that
substation gains a feeder. Taking the row for a rename would be a guess. Checking every `id` would refuse copied rows and registers
with their own numbering, which work.

**Test.** `ModelRequestTest.ARowWithAFeedersIdAndAnotherNameNeedsARename`.

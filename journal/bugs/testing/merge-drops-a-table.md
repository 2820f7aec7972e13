# The merge of several hosts dropped a table

**Found by** an independent tester (a model), in a run at twice the rated size.

**How it showed.** The audit said that no majority had stored a version that all five controllers had stored.

**Cause.** Each host kept only the tables that the history or its own breakers named, and the merge copied those of one host. A version that only another host's breakers named was lost.

**Fix.** A host of several keeps every table that was alive at a loss, and the merge takes the union. Downloading the missing ones at the merge is impossible, since the controllers have stopped by then.

**Cost.** A few more files for each loss.

**Test.** `test_merged_records_pass_the_audit_after_a_host_rejoins` moves a table to a host without a history.

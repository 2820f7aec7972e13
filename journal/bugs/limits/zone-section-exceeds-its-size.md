# The explicit entries of one zone could exceed its section

**Found by** a developer (a model), in the benchmark of tables after a loss.

**How it showed.** With 1,000 contingencies, a table after a loss was refused, because one zone's section was larger than its decoder accepts.

**Cause.** [The limit on amendments](../amount/oversized-table-crash.md) is a total that grows with the contingencies. The feeders that complete a triple's balance all come from the start of the balance list,
which is one zone. With only 600 contingencies, stressed case2869pegase has 950,000 of them there after three lines have opened.

**Fix.** Each zone counts the feeders of its explicit entries. A set whose entry does not fit is alarmed.

**Test.** `KeptPlanTest.SetsWhoseExplicitEntriesExceedAZoneSectionAreAlarmed`.

# One loss stopped tables for 40 s

**Found by** an independent tester of scale (a model).

**How it showed.** On stressed case1354pegase with units and 720 contingencies, no table came for 17 to 40 s after the largest supply had tripped.

**Cause.** After a loss the headroom is 0, so a line that trips units sheds about as much load. The bound of the search for excessive sets counted that three times: as the units' loss, as a reserve and as relief.
Most triples then got their exact entry, largely on one thread, in every pass of four searches. A leader that resigned over such a table left the same work to the next.

**Fix.**

- The bound counts a line's credits as reserves only beyond its units' loss, and takes the part of its entry that follows the balance list as depth.
- `ExcessProof` keeps the singles that a pass has seen, so later passes and searches check only the sets with a changed member or an amended pair.
- Threads check fixed batches, so the result does not depend on their number.
- A table checks at most 5 million triples. Beyond that its `assured_count` is 2, so the storm budget bounds every triple in the field, and no further single is trimmed for one.
- A leader does not resign over the first table of its term while that can still be proposed.

| replay of the run's snapshots, CPU time | before | after | triples checked |
| --- | --- | --- | --- |
| Before the loss | 2.0 s | 1.2 s | 0.5 million |
| In the dip | 33.1 s | 5.5 s | 2.9 million |
| The next three | 16.3, 13.6, 16.3 s | 4.3, 4.0, 3.9 s | 1.8, 1.7, 2.0 million |

Each was run once, on a loaded host, with no deadline. They leave 35, 17, 27 and 0 singles unverified before, and 35, 16, 27 and 0 after. The replay checked the new bound against the exact entry of every set that it visited.

**Rejected.** Stopping at the table's deadline would make followers disagree with the leader, and cost a starved host its triples for no gain.

On real processes and a shared host, the longest gap was 5.0 and 7.0 s in two runs, and 13.4 s in one under `perf` at a load of 200. A third of that run's calculation was the search for surplus margins, which an overdue table now omits for triples.

**Since then,** [a tighter bound](../../excess-bound.md) has replaced this one, and the search for caps has a limit too. [Tables after a loss](../../tables-after-a-loss.md) has the present times.

**Tests.** `ShedLimitsTest.TableThatRunsOutOfWorkLeavesItsTriplesToTheStormBudget`, `ShedLimitsTest.CapsHoldForTriplesAfterTheWorkHasRunOut` and `Tables.CalculationThatIsSlowEverywhereChangesTheLeaderOnlyOnce`.

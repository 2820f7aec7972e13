# A report that raised the entry was deferred

**Found by** a developer (a model), with seed 128 of the `overload` mix. It needs no overload.

**How it showed.** One detector's relays disputed the lost power. Its partner's report witnessed more than the table assumed, and reached the substation after 80 ms. The added feeder was commanded after 126 ms.

**Cause.** A substation defers a notice for 40 to 140 ms if it can open nothing there. The screen evaluated only the first report of each loss, and assumed that every other one gives the same entry.

**Fix.** Each further report is evaluated in place of the first. Its notice is deferred only if that loss still counts as the table assumes.

**Cost.** One more evaluation of the balance of up to three losses for each such report. The feeders are still selected once.

**Test.** `WitnessedExcess.SecondReportThatRaisesTheEntryIsNotDeferred`.

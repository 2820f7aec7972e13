# The history kept a report that the substations had not used

**Found by** the deterministic simulator: focused 54000114.

**How it showed.** A feeder tripped that the stored entry did not select.

**Cause.** One detector reported a smaller loss. Its partner held a newer table that had just reclosed feeders, and reported no
power, 0.6 ms earlier. The substations used the earlier report, and so the full entry. The history never let a report without a
power replace one with a power, a rule that was meant for a restarted detector.

**Fix.** Such a report replaces the stored one if it names a version and the substations' own ranking prefers it.

**Cost.** The history has no power for that event.

**Test.** `ReplicatedState.ReportWithoutPowerReplacesAnotherOnlyIfTheSubstationsPreferIt`.

# A cascade of 60 lines left the controllers without a quorum

**Found by** an independent tester of stress and limits (a model).

**How it showed.** After 66 lines had opened 20 ms apart, every cycle of every controller took 460 ms. No leader was elected, even after a restart.

**Cause.** Every update of the alarms built the whole stored record of the latest uncommitted event, only to read its withheld MW. That evaluated each prefix three times, and each evaluation reads the storm
terms once for each event. Only a commit ended the review, and the review prevented the commit. Reports, snapshots and commits repeated the same evaluations: each late or replaced report revises every later event.

**Fix.** The review computes only the withheld MW. A controller's decoded table has an `EntryCache`, keyed by the rule's own inputs, so each prefix is evaluated once, whoever asks. Two reports of one loss
usually give the same key. A batch stores its events in the order of their detection, which revises none.

**Rejected.** A cache of the review alone leaves the commits, which were a tenth of the profile. Revising once for each log entry would change what an entry does, and so needs a format level.

**Cost.** Up to 2,048 lists of feeders for each of four tables. Field nodes have no cache.

**Tests.** `StormWork.*`.

## The same in the alarm for defective breakers

With that fixed, 100 lines of 300 in random order still left no quorum for 75 s. The last table alarmed so many sets that `is_alarmed`, which decoded them all, took 2 ms. `breaker_defective` calls it for each
contingency at every update. `CaseList::has_subset_of` now stops at the first set that is too large. The test is `CaseList.QueryForASingleReadsNoLargerCase`.

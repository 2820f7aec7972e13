# A loss just before a reclose left an overload

**Found by** the project's own review of its limits.

**How it showed.** A line tripped 5 ms before a restoration's feeders closed. Its table took them as open, and a branch stayed at 110.6%.

**Cause.** The event needs up to 85 ms to reach the substations, so it cannot stop the close. The make-up saw a complete entry, and did nothing.

**Fix.** Against an overload, a make-up may also shed as much as closed between the table's snapshot and the event.

**Cost.** The overload lasts until the make-up, which needs a quorum. The trips can then exceed the entry by the reclosed load, and the audit has an excuse for that.

**Failed attempt.** With the reclosed feeders still barred as replacements, nothing relieved the branch. Counting every later closing at once
caused needless make-ups in 7 of 100 simulator seeds, during closings by hand. So only closings up to the event count, once the flows are steady.

**Test.** `Restoration.LossJustBeforeARecloseLeavesNoOverload`.

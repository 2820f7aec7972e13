# A roster opened an island's load for a loss on the main island

**Found by** an independent tester (a model).

**How it showed.** 191 MW opened on the island, and the main island got 446 of 648 MW.

**Cause.** A substation offered its load to a roster whatever the last table's gap.

**Fix.** From format level 2, a gap says whether separation caused it. That substation offers no load.

**Rejected.** Offering only the share that the table has left: a table also takes out the silent substations, and those are the ones that need a roster.

**Test.** `Islands.RosterOpensNoFeederOfAnotherIsland`.

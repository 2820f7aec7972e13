# Settings changes and functional tests evicted tables that events needed

**Found by** an independent tester of storage (a model), and a review of the code. After 57 settings changes, an event that was 8
s late was stored with none of its 19 entry feeders.

**Cause.** Replaced defaults counted among the recent versions, and the tables of tests among those of episodes.

**Fix.** Each of the four kinds has its own budget. A retained version also retains the default that it names.

**Cost.** Up to 32 more defaults and 1 MiB of tables in a snapshot.

**Tests.** `ReplicatedState.ReplacedDefaultsEvictNoVersion`, `ReplicatedState.TablesOfFunctionalTestsEvictNoTableOfAnEpisode`.

# The local default exceeded a zone cap after a shed that no table saw

**Found by** the project's review of [the earlier fix](default-exceeds-zone-cap.md).

**How it showed.** A table that arms other feeders than the default sheds them, and the controllers fail before the next table.
In the test, that table and the default together open 250 MW under a cap of 150.

**Cause.** The default's shares gave way only to feeders that a snapshot showed open.

**Fix.** They also give way to the feeders that this table and the previous one arm in the zone.

**Failed attempt.** Counting the default's feeders at peak load against the armed ones removed 5 or 6 shares on a quiet grid,
because a table fills the cap at the present load. The new comparison is at the present load too.

**Cost.** While a single displaces the default's feeders, those substations have no share and no quota.

**Test.** `LocalDefaultTest.FeedersThatTheLastTablesCanOpenCountTowardsAZonesCap`.

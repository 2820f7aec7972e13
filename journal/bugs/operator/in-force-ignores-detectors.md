# A revision was in force while a detector held an older table

**Found by** an independent tester of the clients' record (a model).

**How it showed.** A site's detectors missed one table. Half a second after `in_force`, its loss opened all nine newly protected feeders.

**Cause.** The state followed the controllers' active table and the substations, but a detector chooses an event's table.

**Fix.** Settings and models are in force only once every detector has reported a table of the revision, or every older table has expired.

**Regression.** An independent tester of the fixes (a model) showed that the replaced revision then stayed `in_force` while other sites
already used the new one. It is now `superseded`, and the new one `partial`.

**Cost.** While any detector is silent, a revision stays `partial` for up to 10 s.

**Test.** `test_setting_is_pending_while_a_detector_can_name_an_older_table`, on real processes. It failed without the fix.
The tester's script passes now.

# An event ID was used again after a restore from backup

**Found by** an independent tester of the operator's procedures (a model). After a restore and a rolling restart of the detectors, a new loss got the ID 0-1
of an event that the backup lacked. The shed was right, but a feeder had tripped twice for that ID.

**Cause.** A restarted detector counts on from the table's covered sequences, and the restored leader took those from the backup.

**Fix.** A field node that holds a higher version than the history proves that commits were lost. The leader's tables then cover every counted
sequence, and detectors derive the next ones from the time, as they already do when they start without a table.
A second tester (a model) got a repeated ID from a contingency that was committed again after the restore. So once every contingency of revision 0 is covered like this, added ones are too.

**Rejected.** Learning the counts from heartbeats: it changes the wire format, trusts one node with every contingency's count, and leaves the first tables without them.

**Cost.** Event numbers have nine digits after a restore, and each table's header lists every contingency.

If every field node had restarted too, none held a version. A substation now also reports the one in its journal, which it writes after each event.

**Tests.** `test_event_id_is_not_used_again_if_every_node_restarts_for_a_restore`, `test_event_id_that_the_backup_lacks_is_not_used_again` and `EventIdentity.ContingencyThatIsAddedAfterARestoreHasItsLostEventsCovered`.

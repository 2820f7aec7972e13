# An event from a long partition was stored with no entry

**Found by** a review of the documents. A zone that is cut off sheds on the last version that it received. If it returned after
that version had left the latest 32 to 256, the event was stored without its entry.

**Cause.** Retention kept only recent versions and those of stored events.

**Fix.** Each version's commit lists the detectors that the leader does not hear. The nine versions before such a silence are kept
until sixteen versions after its end.

**Cost.** About 4 MiB more in a snapshot while detectors are silent. Beyond that, the oldest silences lose their tables.

**Tests.** `StoredHistory.EventFromALongPartitionKeepsItsEntry`.

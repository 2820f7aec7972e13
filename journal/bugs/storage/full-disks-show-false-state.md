# With full disks on a majority, old feeder states were shown as current

**Found by** an independent tester of the clients (a model).

**How it showed.** Three controllers' disks were full, and stages opened 486 MW. `/zones` showed nothing shed, IEC 104 had every feeder off with good quality, and there was no `no_quorum`.

**Cause.** A view was stale only without a leader. A leader stays while it hears a majority, and a read is confirmed without a disk.

**Fix.** A leader counts only if it, or this controller, is connected to a majority of working disks, or if the log still advances, as it does on slow disks. After 3 s without one,
the controller raises `no_quorum`, answers 503 unless a stale read is allowed, and marks IEC 104 points as not topical.

**Cost.** Clients must then ask for stale reads, as in any other loss of the quorum. A tester of the fix (a model) got the same with syncs of 3.5 s on every disk, for 8 of 66 reads,
although the log advanced. That stays, since it is then over 3 s behind the field. Syncs of 2 s had no effect.

**Test.** `StaleState.FullDisksOfAMajorityAreALossOfTheQuorum` failed without the fix.

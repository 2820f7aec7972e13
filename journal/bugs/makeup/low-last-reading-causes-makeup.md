# A complete shed got a make-up, because the feeders' last readings were low

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** Every target opened, and the leader opened 13 to 31 MW more at 0.5 s, in 8 of 10 runs. Either the position was published 30 ms after
the current had been interrupted, or the short circuit that caused the loss had depressed the load.

**Cause.** The make-up believed the last sample before the opening.

**Fix.** A feeder counts with the larger of that sample and the load in its trip record, which precedes the command and the short circuit. A record of
over 130% of the table's load is ignored. Until the record is due, the table's load stands in for it. Under-frequency trips use their records too.

**Cost.** If no confirmation is committed, a real fall of the targets' load is made up about 600 ms after their opening.

**Open.** A substation takes a dip of under 10% for a real fall, and so does the make-up: `ShallowDipAtTheTripCausesNone` is expected to fail.

**Tests.** `DepressedReadingMakeup.*` failed without the fix. `FallOfTheLoadIsMadeUpWithoutConfirmations` shows that a real fall is still made up.

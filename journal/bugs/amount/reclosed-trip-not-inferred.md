# An unconfirmed trip was not stored if a crew closed the feeder at once

**Found by** the deterministic simulator: broad seed 73000269 and focused seed 95000239.

**How it showed.** Five trips, 54 MW, were reported as `tripped` and were missing from the history.

**Cause.** Their substation had just restarted on an old journal, and confirmed nothing. The leader infers such a trip once the feeder has been open
for 2.5 s. A crew closed it after 1.8 s, and the ledger dropped the expected trip with that close.

**Fix.** When the leader records the close, it infers the trip if it saw the breaker open within 600 ms of the command.

**Test.** `OldJournal.TripOnAnOldJournalIsStoredIfACrewClosesTheFeederAtOnce`. Seed 95000239 passes.

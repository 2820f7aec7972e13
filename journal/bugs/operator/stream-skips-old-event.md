# A stream skipped an event and its unreachable targets

**Found by** an independent tester of the clients' record (a model).

**How it showed.** Its controller was cut off for 70 s over a loss. The client got the trips, but no event, no unreachable target and no `reset`.

**Cause.** The tracker ignores events that are over a minute old, and a gap was announced only after a start or a snapshot.

**Fix.** Applying such an event sends `reset` too.

**Cost.** Clients read the state again.

**Test.** `StoredHistory.TheFeedReportsAGapForAnEventThatIsTooOldToTrack`, which failed without the fix.

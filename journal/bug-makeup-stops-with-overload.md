# The make-up stopped while an overload remained

**Found by** the project's [review of the make-up](makeup-evidence.md).

**How it showed.** With a jammed target and 10% more load, a line's make-up ended at the entry's MW, and a branch stayed at 106.8%.

**Cause.** The 5% bound on overlapping contingencies was applied to single events too.

**Fix.** For an event that no other overlaps, the make-up goes on if that ends a measured overload. The excess is a surplus that the
tables have promised to new events, so it is deferred until a table has reserved it, like withheld relief.

**Failed attempt.** Reserving only once the flows were trusted again, 1.6 s after the last switching, left the overload for over 6 s.
The reservation now starts at once, and only the order waits for the measurement.

**Still open.** For overlapping events the bound is a promise, so it holds, and `shed_incomplete` reports the overload.

**Tests.** `Makeup.OverloadThatNeedsMoreThanTheEntryIsRelieved`, and the expected failure `OverloadThatNeedsMoreThanACombinedEntryIsRelieved`.

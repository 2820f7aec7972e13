# A detector's notice could open a protected feeder

**Found by** a review of the documented limits (a model). In unit tests, a bitmap opened a feeder that no table arms, as a top-up or under a version that did not
exist yet. A listed event with a future date also entered the log, and tripped when that date came.

**Cause.** The substation trusted the whole bitmap, and checked only the date of the notice's own event.

**Fix.** A bitmap opens a feeder only if the local default can shed it, or the event's table arms it. A substation that lacks that table asks its newest one, unless a
successor is due: that one may have lifted the protection, and a real trip must not wait. Listed events from the future are ignored.

**What remains.** See [bugs/detection/detector-forges-other-events.md](../detection/detector-forges-other-events.md). Separate controller keys were not built: any controller can lead, and
so sign any table, unless a majority signs each one.

**Tests.** Two of `BitmapGuard`, and `SubstationTest.ListedEventFromTheFutureNeverTrips`, failed without it.

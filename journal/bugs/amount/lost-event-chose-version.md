# An event was stored on a version that none of its trips used

**Found by** the simulator, on a random seed.

**How it showed.** The controllers died. An event that opened nothing was followed by another, across the activation of a table, and
then the detectors died. The second event's trips used the first one's version, and the history had the next.

**Cause.** The history derives a version from the stored reports. Only detectors report an event that opens nothing, and they keep it in memory.

**Fix.** Once a table covers the event, and no confirmed trip names the derived version, the derivation takes the trips' version for the
report's. It waits for that table so that one early trip of a substation that disagrees cannot change the entry under a make-up.

**Not tried.** Substations could confirm the earlier events too, which would also record the lost one. In a storm that multiplies the
confirmations by the number of open events.

**Limit.** The entry is that of the stored events. Feeders that opened only because of the lost one are listed as trips outside the entry.

**Test.** `LostEvent.HistoryHasTheVersionThatALostEventChose`, the reduced seed. It failed without the fix.

# The relays' value froze on the controllers

**Found by** a rerun of the frozen-meter script of an independent tester of the shed amount (a model).

**How it showed.** An import's meter froze at 200 MW while it rose to 600 MW. In some runs its loss shed 0, 150 or 200 MW from a
`verified` entry, in place of 400 MW.

**Cause.** A detector dates its samples by the element's last switching, converted to the scheme's time at each sending. That date
differs between the two detectors, and moves when a clock is corrected. The store dropped every sample with an earlier date than its
record's, but still counted it as received. So the old value stayed fresh for ever, and even confirmed the frozen meter. The failure of
the detector with the later date has the same effect.

**Wrong guesses.** Two recent changes to the power that an event reports were suspected. The entry was already empty before the event.

**Fix.** The date decides only between positions, and only while the later one is still reported. An ignored sample refreshes nothing.
The script failed in 1 of 6 runs before, and shed 400 MW in all 14 runs afterwards.

**Also found.** Two relays that disagreed reported the larger magnitude, so a reversed link's export counted as lost supply. They now
report the larger signed value.

**Tests.** `CrossChecks.RelaysOverruleAFrozenMeterAfterTheirDateHasMovedBack`, `EarlierRelayPositionCountsOnlyOnceTheLaterOneIsNoLongerReported`
and `DisagreeingRelays.ExportOfAReversedLinkIsNoLostSupply`.

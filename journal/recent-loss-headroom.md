# Headroom after a recent loss

For 5 s after any loss of supply, a table had no headroom, because the frequency does not yet show the nadir. After two losses of
75 MW, at 49.97 Hz, the next table withdrew all 631 MW, and the rest of the storm shed that much more.

| Option | Result |
| --- | --- |
| Use the measured frequency alone. | Rejected earlier: a table 0.6 s after a loss granted the headroom twice. |
| Predict the nadir from the trend and the reported events. | Not built. It misses a loss that no detector reported and that is younger than the trend. |
| Also list each loss that the telemetry shows (chosen). | See below. |

The telemetry lists a loss with no credit for a shed, and at the unit's capacity if its power was not measured. An event on a live table
replaces that item. The free share of the headroom is 1 less the predicted drop over the band to the security limit. It never exceeds the share
that the measured frequency allows, so it is still 0 from 0.1 Hz below nominal. It is also 0 with no trend, and while feeders are
about to reclose with no surplus standing.

| Case | Before | After |
| --- | --- | --- |
| `storm_with_paused_substations`, seed 31; combined entry 3,036 MW | 3,592 MW, nadir 49.49 Hz | 3,051 MW, nadir 49.39 Hz |
| Cascade seed 507; combined entry 308 MW | 347 MW | 308 MW |
| `P8 secure grid` failures, all excused, in broad seeds 1 to 200 | 267 | 270 |
| The same in focused seeds 1 to 200 | 466 | 466 |
| Seeds with a violation, of those 400 | 0 | 0 |

The second column of results includes other changes of the same hour. With this change alone, the broad count was 266.

## A double count that the comparison found

Broad seed 190 first failed `P5 lower bound`, with 339 MW for an entry of 369 MW, although the episode's tables had the same headroom as before.
Under 60% packet loss, a make-up selected three feeders that an uncommitted event had just opened. Their command took the order's time, which
was after the opening, so their 29.3 MW counted both as the entry's and as an uncommanded shed. My first guess, that the new imbalances had reached
the make-up's limit, was wrong. A command now takes the earlier of the event's and the order's time. `makeup_overlaps_an_uncommitted_event` keeps the case.

## A fall with no known cause

A fall counted only once the frequency was 0.06 Hz below its own lagged mean, since the rate alone is noisy. A rate that predicts a drop beyond the security limit now counts by itself.
That covers a fall that starts from a high frequency. One that is too young to be in the trend cannot be measured.

A hidden loss that moves the frequency by under 0.02 Hz in 500 ms still gets a second headroom, which ends 0.07 Hz under the security limit and 0.33 Hz above the first stage. A lower threshold is within the meters' noise.
The only other remedy is to withhold a sixth of the headroom whenever a supply's site is silent, which would shed more in every partition to protect a margin. It was not built.

# The field nodes' processor time and memory

## Problem

At the target size, 3,400 field nodes took 13 of a host's 32 cores with no event ([time-breakdown.md](time-breakdown.md)). Each needs under 1% of a core, so this matters to the test bed, and not on site.

A profile of 200 substations was flat: 40% kernel, 14% libsodium, and no function of ours above 3%. A substation spent about 45 us on each telemetry message.
I took that for the cold caches of a process that has just been woken, and went after wake-ups, system calls and page faults.

## Changes

Each row is one run of 23 s at rated size on an idle 32-core host, measured over the second 10 s. The other rows turn changes off. The two runs of one build differ by 0.1 core, those of release 0.2 by 0.65,
and a role that a change does not touch moves by up to 0.3. So only the substations' column and the counts show the single gains.

| cores | all processes | controllers | detectors | substations | wake-ups a second: detectors; substations |
| --- | --- | --- | --- | --- | --- |
| Release 0.2 | 10.5, 11.1 | 1.65, 1.83 | 2.02, 2.09 | 2.66, 2.70 | 40,000; 41,000 |
| **All four** | 8.3, 8.3 | 1.51, 1.45 | 1.59, 1.65 | 2.02, 2.00 | 17,000; 24,000 |
| None | 8.8 | 1.59 | 1.67 | 2.27 | 38,000; 27,000 |
| Without reading fragments every 10 ms | 8.7 | 1.53 | 1.81 | 1.99 | 39,000; 27,000 |
| Without keeping freed memory | 9.0 | 1.70 | 1.77 | 2.14 | |
| Without sending one read's telemetry as segments | 9.2 | 1.70 | 1.77 | 2.46 | |
| Without SipHash for the group tags | 9.0 | 1.81 | 1.67 | 2.23 | |

At the target size, on a generated grid, release 0.2 took 28.3 cores, all four 18.2, and none 17.6. **So these changes gain about 5% at rated size, and nothing that one run shows at the target.** Most of the
difference from release 0.2 was there before them. They do cut the detectors' wake-ups there from 104,000 a second to 40,000, and the field nodes' page faults from 85,000 to 27,000.

**Wrong guess: wake-ups are the cost.** Removing 55 to 60% of the detectors' saved a tenth of their time at most. Fragments that follow each other closely probably find the caches warm.

**A misleading measurement.** The kernel's delay counter gave 3,600 waiting threads for 951 processes. The threads' states show far fewer.

The telemetry keeps one datagram for each station message. Joining them would cut the controllers' load by five, but only because the test bed's feeders report together.

Two searches grew with the grid, and no longer do: a detector read every contingency's history for each relay message, and a sender searched its peers for each copy.

## Memory

A node kept up to eight decoded tables. On case2869pegase one takes about 1.3 MB on a substation and 3 MB on a detector. Once tables arrived on time, the target size no longer fitted in 62 GB, and while
they first filled, clearing pages took 19% of the host.

| option | finding |
| --- | --- |
| Terms of 12 bytes in place of 20 | 15 to 21% by count. I had guessed 40%, but the constraints' feeders are as large. |
| Share the parts that versions have in common | Thresholds and weights move with the load, so few lists are equal. Not measured beyond the [deltas](unicast-tables.md#options). |
| Drop tables sooner | Only those past their life could go, and a carried event can still need them. |
| **Keep the replaced ones as fragments, beyond 2 MB on a substation and 6 MB on a detector** | Kept. The rated size without units is within those limits. |

The decoder also expanded each section to 64-bit values, which took more than the table. It now reads them in place, at about the same speed. This is the heap of one store
after 20 tables of that grid, in MB:

| | substation in the largest zone | detector |
| --- | --- | --- |
| Before | 18.1 | 33.7 |
| Replaced tables as fragments | 8.2 | 16.1 |
| That, and reading in place | 5.6 | 13.1 |

The price is a decoding on the trip path, of about 1 ms on a substation and 4 to 6 ms on a detector at that size. It arises only if an event names a table that was replaced a period ago, or
lists it as a candidate, as when a site has been silent for several seconds. The tables of logged events stay decoded, so a storm does not pay it. An early trip looks at the named table first, and so decodes the
others only at a substation that has something to trip.

[Reading the terms in place](large-tables.md) has since replaced that rule, and the polling.

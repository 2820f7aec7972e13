# Events without multicast

## Problem

The rated cluster missed with unicast even on 1,000 Mbit/s links: overhead p50 26 ms, and 11 late trips in
8 events. A detector sent 2,800 datagrams for each of five rounds in one blocking loop, in address order, on
a core that it shared with 48 other nodes. At 10 Mbit/s one round takes 177 ms of link time.

## Attempts

Worst latency in ms for the three largest events within 20 ms. The first two rows are single runs on a
shared host, and the last is three seeds on an idle one.

| design | 10 Mbit/s, default paths | 1,000 Mbit/s, 80 ms paths |
| --- | --- | --- |
| Targets first in the protection class, all other copies in the control class; detector unpinned | 125.9 | 112.1 |
| One paced queue in the detector, ranked: targets, likely targets, the rest | 94.2 | 85.0 |
| the same | 93.3, 92.0, 96.6 | 84.5, 86.8, 85.2 |

The first design already took spaced events at 1,000 Mbit/s from 26 to 3.8 ms at the median. I did not
measure the order and the unpinning apart, so the cause of the original miss is confirmed only for both.

**I had assumed that a substation without a target can wait.** Of the 471 substations that the three events
open, 244 have no target for the first. They need it all the same, because the entry is for the set, and the
other site's detector is up to 80 ms away and cannot tell them. The detector therefore also computes the entry
for its event plus the two largest other contingencies, and ranks those substations one copy behind its own.

**Two traffic classes were not enough** for three ranks and for a second event from the same site, and the
emulator's control class was 30 ms late in the burst. A queue in the detector can be reordered until the last
moment. The price is one setting, the link's rate.

A site's four links each start with another quarter of every list. The second quarter of a link is the first
of the link that shares neither its detector nor its plane, so one failure of either kind doubles the time to
the last first copy and no more.

On 80 ms paths unicast is now faster than multicast on one host, 85 against 87 to 90 ms, because the nodes
with a deadline are woken first. The same order, applied at the receiver, is in
[signatures.md](signatures.md).

Not built: far nodes first, since a detector does not know its paths' delays; and segmented sends, which
cannot have several destinations.

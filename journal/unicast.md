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

## The runs of release 0.1.0

### Rated size

The whole cluster at rated size with `multicast = false`.

| case | link, Mbit/s | load | overhead p50 | worst latency |
| --- | --- | --- | --- | --- |
| `unicast_1000_mbit` | 1,000 | five events 200 ms apart | 2.7, 3.8, 2.4 | 64.0, 67.7, 62.7 |
| `unicast_80ms_triple` | 1,000 | 80 ms paths, 5% loss, the three largest events | 5.7, 5.6, 4.5 | 85.8, 85.8, 85.9 |
| `unicast_10_mbit` | 10 | five events 200 ms apart | 16.4, 20.2, 18.9 | 78.5, 77.1, 79.4 |
| `unicast_10_mbit_triple` | 10 | the three largest events within 20 ms | 24.6, 27.3, 17.7 | 93.5, 87.5, 93.3 |

No promise was violated in these runs. The first two rows are for commit 93b132b, the third for seeds 101
to 103 at commit ddee591, and the last is from the second host.

The limit is the detectors' links. By computation, a site's four links carry 63 copies for each Mbit/s
in the 20 ms that an 80 ms path leaves. At 10 Mbit/s that is under three copies for each of the largest
event's 230 substations, and little more than one for the 470 of the three largest. **So 10 Mbit/s does
not hold the deadline for overlapping large events when every path takes 80 ms and loses packets.** With
one detector or one plane down, the figures halve.

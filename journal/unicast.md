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

Not built: segmented sends, which cannot have several destinations.

## Farthest first, and a shorter notice

That order left no margin at rated size, and individual keys had since made a notice with two earlier events 304 bytes. `unicast-benchmark` runs the scheduler of one site on the
emulator's delays. It needs 39% of the substations, as the three largest events do. Each cell is the last first copy to those, in ms, and the number that no copy is expected to reach in time at 1% loss, over ten seeds.

| substations; delays; Mbit/s | neither | farthest first | path keys | both |
| --- | --- | --- | --- | --- |
| 1,200; 5 to 80 ms; 10 | 98.6; 0.077 | 83.7; 0.00003 | 91.5; 0.004 | 81.2; under 0.00001 |
| 2,400; the same | 121.8; 59 | 85.4; 0.023 | 107.4; 5.8 | 84.2; 0.0003 |
| 7,500; 5 to 80 ms; 100 | 92.4; 0.006 | 81.1; under 0.00001 | 88.6; 0.00001 | 79.8; under 0.00001 |
| 1,200; 80 ms; 10 | 102.7; 105 | the same | 95.8; 2.4 | the same |

On real processes, seven runs at rated size with 10 and 2 Mbit/s gave these. The build before had 81 late trips in its one run, the slowest at 219 ms.

| build | runs | result |
| --- | --- | --- |
| First | 2 | One passed. The other had 803 late trips; see [unicast-tables.md](unicast-tables.md#what-i-got-wrong). |
| Substations' tables first, fewer timed probes, and a faster emulator | 2 | No late trip. In one, 2,071 reports were late, at up to 279 ms. That is the size of one episode at one controller. I did not find the cause; release 0.2 had 461 at 236 ms. |
| With leases | 3 | All passed. In one a table was 1.1 s late, and the frequency loop shed 462 MW. |

With every path at 80 ms, the model expects 0.0001 late substations at a size of 600. The one real run had one, by 0.8 ms. The model omits the bitmap of a held event and the detector's own processing.

### The order

A copy's priority is 10 ms for each rank, less its path's delay. A first model compared these at rated size, with 116 bytes:

| order | last first copy, ms | expected late |
| --- | --- | --- |
| By rank alone | 97.2 | 0.053 |
| **Farthest first alone** | 88.2 | **0.060** |
| That, and a copy that cannot be in time moves back | 81.5 | under 0.00001 |
| That, and the better plane's copy first | 75.6 | under 0.00001 |

**Wrong guess: the order is the gain.** By itself it fills the link with far copies that are already too late, and loses as many trips as before. The gain is in not sending those.
The better plane gains nothing where both planes are alike, so it was left out.

**Wrong guess: a late copy can go last.** Eight ranks back, it waited behind every repeat: at 1,600 substations on 80 ms paths, the last trip took 168 ms, against 110 with no such rule. Five ranks give 101.

Ranking the other substations two steps earlier reaches nearly all of them in time, 0.1 late in place of 1.4. But at 2,400 substations it makes 0.35 of the needed ones late in place of 0.0003, so they stay behind.
An optimal schedule for equal jobs with deadlines was not built: it sends each copy at its last moment, and leaves no slack for a stall.

### The delays

The emulator's paths are independent in each direction, so only an echo can tell a detector its delay. Probing every path once a minute was quadratic already: 17,500 probes a second at rated
size, and 410,000 at 7,900 substations. A detector now sends at most 40 a second, so a failed path shows after 23 minutes at that size, in place of 3.5. Probes by zone would keep that time, but
miss a fault of one path.

With every probe timed, the detectors of a rated run took 5.5 cores. Most have a few targets, and gain little. Timing one probe in four, after one fast sweep at sites with large entries, gave 3.9; the emulator changed
between those runs. A rerouted path keeps its old delay for up to four sweeps. That misplaces one of a substation's four copies.

### The notice

| option | bytes with IP and UDP headers | finding |
| --- | --- | --- |
| Signed | 144 | |
| A packed body | about 134 | A second encoding for 7%. |
| No earlier events in the first round | 144 in place of up to 332 | Not built: a substation that had missed one could choose another version. |
| A MAC with provisioned keys | 96 | Each detector needs a key file of its own, and each rotation a key for each pair. |
| **A MAC with a key from X25519** | 96 | Nothing to provision. A derivation costs about two signature checks. |

A detector derives a key when the substation's echo arrives. That spreads the cost, and shows that the substation reads the format. The substation derives it at the first notice,
in place of the signature check, and keeps the latest 16. A tag of 64 bits would save 8% more, which is not worth it on a message that opens breakers.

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

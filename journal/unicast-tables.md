# Tables without multicast

## Problem

The leader sent every fragment to every node on both planes: 90,000 datagrams and 45 MB on each plane for one table of rated size, from the thread that also reports
trips. Its link takes 360 ms for that, and the push was paced over 150. With 10 Mbit/s at detectors and 2 at substations, that build pushed 8 tables in a run that
should have had 17, up to 10 s apart, and 81 of 3,897 trips were late.

The load is the number of nodes times the size of a table, and both grow with the grid. These are the sixth tables of a kept plan on drifting snapshots, with no units:

| | rated | case2869pegase, 600 contingencies | case9241pegase, 1,000 |
| --- | --- | --- | --- |
| Substations; detectors | 1,200; 438 | 2,518; 896 | 7,906; 1,562 |
| Common section, KB | 9.6 | 41.6 | 80.5 |
| Of that, the storm budget's terms | 80% | 88% | 93% |
| All zones, KB | 28 | 118 | 261 |
| Fragments to a detector | 57 | 199 | 427 |
| Copies on each plane, computed | 42,000 | 370,000 | 1,560,000 |
| Common section; zones, compressed against the previous table's, KB | 8.2; 17 | 24.8; 61 | 52.6; 147 |

## Options

Only the last was built. The others' figures are computed from that table.

| option | finding |
| --- | --- |
| Deltas | They save 15 to 48%, since most weights and thresholds move with the load. I had expected a factor of 10 from a kept plan. |
| Each controller sends a fifth | Enough at rated size. At the largest, each link still needs 2.7 s for a table. Followers also learn of the commit a path later. |
| A tree of detectors that relay whole tables | Each level adds a path and a table's time on a link for each child, and a dead detector cuts off its subtree. |
| Forwarders that derive their duties from the table's ID | No new message. But the leader could not avoid a dead one, and detectors would need every substation's zone. |
| **The leader names a forwarder for each block of a fragment's recipients** | Two hops at any size, and no assembly on the way. |

A block is 50 ms of a detector's link: 52 recipients at 10 Mbit/s, and at most 256. The leader's load falls by half of that factor, since it sends each block on both
planes. It is still proportional to the product, but at the largest size it is 24,000 datagrams in place of 3.1 million. A detector sends about twice what it receives.

The two planes' copies of a block go to a detector A and a detector B of different sites. In the simulator, killing every detector A at once costs no table.

## What I got wrong

**Detectors first.** I sent their copies first, since the leases wait for them. In one of two rated runs the pushes were late, and 803 trips of one episode took up to
257 ms. The probable cause is that detectors named a table that the substations were still receiving, so that hundreds depended on the bitmap, whose copies come fifth in a
detector's queue. Substations now go first. The same run had overloaded the emulator, which changed too, so the two causes are not separated.

**The emulator was the next limit.** One thread read the whole control class, and offered each datagram to each of 30 shards. A push arrives at 300,000 datagrams a second, so it
dropped 65,000 to 156,000 in a run and delivered up to 720 ms late. With four threads that pick the shard, it dropped none, and was up to 230 ms late.

## What still grows

Every substation receives the storm budget's terms, which grow with the pairs of contingencies, and which only an episode of over three events reads. They nearly double between the first table
of a plan and the sixth. A bound for each contingency in place of the small terms would remove most of the section, but changes the entry rule and how much a storm may shed. It was not tried.

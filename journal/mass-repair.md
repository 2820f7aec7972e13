# When every node needs a repair

## Problem

A cold start of case9241pegase without multicast, on 33 machines, did not converge: half of the 9,500 nodes needed over 36 s for their first table. A whole table has 500 to 680 fragments there, and its push
was about 5 million datagrams in 0.7 s. [The first bound on repairs](table-repair.md) limited each source, but 1,562 detectors are sources, and nothing made a repair end.

That run's protection class was congested too, and we blamed the repair. But tables travel in the control class: it was [the path probes](bugs/limits/probes-flood-a-cold-start.md).

## The model

The simulator has no link rates, and a table of this size takes it seconds. So `tests/controller/distribution_model.hpp` runs the product's push plan, policy, receivers and servers on links with a rate and a queue.
A table has 830 fragments, its delta 280, and a substation needs 180 or 60. The figures here are for a fortieth of the nodes and of the controllers' budgets, with 1% loss.
*Capacity* is a link's rate as a multiple of the deltas' mean rate on both planes. A node is *current* while it holds one of the last three tables.

It showed four causes, none of which needs a fault:

1. After a lossy push no detector has the whole table, so only the controllers can serve it. They share their budget among all, and nobody finishes within the 12 s for which they keep the table.
2. A request asked for whole sections, and again 170 ms later while the answer was queued.
3. A node abandoned its part of a table after four unanswered requests.
4. The leader answered the lag with up to four whole pushes, each of which replaced the table under repair. In a healed partition they also cost the other nodes their tables.

## Options

These are the seconds until every node is current after a cold start, with the steps added in this order. A dash is over 60 s. The second to fourth rows are of an earlier model, with five small controllers in place of one.

| step | capacity 1.5, queue 2 s | 2, 0.4 s | 2, 2 s | 3, 0.4 s | 5, 0.4 s | a link for each node: 12, 0.2 s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | - | - | - | - | 4.5 | - |
| A congestion window; long answers on one plane; a stalled table is kept | not run | - | - | - | - | - |
| 5, 10 and then 20 deltas after a whole push | not run | - | 8.3 | - | 13.0 | - |
| A detector's budget follows its link: 3,000 a second, not 300 | not run | - | 6.9 | - | 11.4 | - |
| Each table has its own source; repairs under way go first | - | - | 6.3 | 12.5 | 5.8 | 15.0 |
| **Detectors serve incomplete tables** | 12.5 | 7.0 | 5.8 | 4.8 | 3.6 | 4.7 |
| **Each copy on one plane**, the worst of three seeds | 3.6 | 5.5 | 2.9 | 3.7 | 2.5 | 3.7 |
| [A source is kept through losses](bugs/limits/repair-leaves-a-working-source.md), likewise | 3.6 | 5.8 | 2.9 | 4.0 | 2.5 | 3.7 |

**Wrong guess:** that congestion control was the cure. Alone it made things worse, since a controller's whole answer had at least finished one node. The shortage was sources: each detector holds a random part of a lossy push, and together they hold all of it.
With that, the priority for repairs under way gained nothing (7.0 s against 6.9), and was removed. The larger budget still counts: with 300 a second, 40% of the nodes never caught up at capacity 2.

| after a partition of 15 s, seconds until all are current | 5% of the nodes: before; now | 40%: before; now |
| --- | --- | --- |
| Capacity 100 | 3.1; 3.2 to 3.7 | 3.2; 5.4 to 8.5 |
| 5 | over 60; 3.6 to 3.8 | not reached; 8.4 to 9.1 |
| 1.5, queue 0.4 s | not reached; 4.3 to 6.5 | not reached; 11 to 14.5 |

So **with ample capacity a mass repair is slower than it was,** because a whole push is now rare without multicast. One detector and two substations alone catch up in 1.3 to 1.8 s, or up to 2.6 s with a plane down. The last nodes are detectors: a peer that has received only
deltas can give them only the decompressed sections, which are four times as many fragments.

| not built | why |
| --- | --- |
| A detector compresses a section again, to serve the short form | Its bytes must equal the leader's, so every host would need the same Zstandard. It also needs a worker's round trip inside an answer. |
| The leader pushes the whole table to the lagging nodes only | It knows them a second late, and a relay has room for two to five ranges of recipients. |
| A longer push | It already ends at the activation. |
| Parity fragments in place of the second plane | They would save the round trip that one plane costs, but need a code and a new form of section. |

## The push itself was too large

On the 33 machines, all but the last step gave half of the nodes their first table in 2.0 s and 90% in 4.8 s. But 500 detectors stayed degraded, and once the tables had grown, after 80 s, so did most substations.
Detectors sent 1.7 million datagrams on each plane in a period, about what the pushes alone need, and some 60% of the bytes arrived. That is a capacity below 1.

- **Beyond 400,000 copies, each fragment uses one plane.** With 1% loss, two thirds of the substations and nearly all detectors then need a repair, which adds 4% to the datagrams. A node requests up to eight missing fragments
  80 ms after its last one. A detector can still finish after the activation, and an event in that time is held.
- [Terms are merged](table-deltas.md#the-delta), which takes a third from the common section.
- **The emulator sends a repeated payload once between two hosts.** It had sent about 400 Mbit/s of identical fragments from each, and the losses on that path are in no counter. This changes the test bed, not the product.
- Making or serving a request scanned the whole table. That was 11% of the field nodes' time on one host.

The next run, on 48 machines and so with more capacity too, armed half, 90% and all of the nodes in 0.9, 1.9 and 4.0 s. No trip used the local default, through a power cut and a zone's partition.
A substation received 223 kbit/s on each plane, not 545, and a detector sent 1,380, not 5,040. [That entry](target-size-on-many-hosts.md) has the rest. The four changes were not measured apart there.

## What is left

The leader never pushes fewer tables. In the model, nodes fall behind at capacity 1, and at 0.8 a tenth or more never become current, although one table in two periods would fit.
Skipping a table needs a rule that nodes with a one-way fault cannot trigger for all the others.

One plane also tolerates less loss. With 30% on every path, the model's nodes needed 18 s or more to be current together, and with 50% they never were. The leader could return to both planes when nodes lag, but cannot tell that loss from the congestion
that two planes would worsen.

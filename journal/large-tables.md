# Large tables in the field

## Problem

At the target size, on one 32-core host, the field nodes took 16 cores, a run took 39 to 49 GB, and tables came 3 s apart ([time-breakdown.md](time-breakdown.md)).
The storm terms were 80 to 93% of the common section, so I set out to shrink them. That was the smaller part.

| case2869pegase, 600 contingencies, every unit | common section, KB | of that, storm terms | zones, KB | constraints | their feeders | their terms | fragments |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first table | 21 | 15 | 78 | 2,488 | 120,000 | 22,000 | 125 |
| The fourth, with the AC check's limits | 54 | 46 | 223 | 8,589 | 332,000 | 75,000 | 344 |

That case has six zones, and one of them has 1,212 of the 2,518 substations. So most substations receive a zone section of up to 82 KB.

Every node decoded every term of every table, and read none of them unless an event came.

## Reading in place

| option | finding |
| --- | --- |
| A bound for each contingency in place of its small terms | Not built. The median term is 1.2% of the budget, and 12 to 20% of all pairs have one. A looser bound withholds relief sooner in a storm, and it saves a sixth of the table at most. |
| Fewer bits for a weight | Not built. A term takes 9 bits, which is near its entropy. Two bits less would raise the bound by about a tenth. |
| Decode the zones only when the detector has an event | Not built. That puts 4 to 12 ms before its bitmap, and without multicast before its first notice. |
| Send the terms only when they change | Not built. Drift adds and removes some in every period, so it needs a chain of deltas. |
| **Columns of fixed width, which the entry rule reads where they were decompressed** | Kept. |

These are microseconds of one core, on a busy host, for the eighth table of a kept plan with no AC data:

| | decode the common section | decode everything | the whole entry of 1; 3 events | KB to send |
| --- | --- | --- | --- | --- |
| Rated, before | 320 | 1,530 | 15; 35 | 37 |
| Rated | 110 | 730 | 18; 115 | 40 |
| case2869pegase, before | 1,150 | 4,130 | 27; 91 | 98 |
| case2869pegase | 260 | 1,120 | 29; 283 | 105 |
| ACTIVSg2000, before | 650 | 4,590 | 31; 142 | 103 |
| ACTIVSg2000 | 170 | 1,710 | 29; 698 | 112 |

The entry's times are for all zones, as on a detector, and from before the reader learned to skip a term at its first absent member. A substation reads one zone.
The lists take 0.6 MB in place of 2 MB. So every retained table now stays readable, and the rule that kept old ones compressed, with its decoding on the trip path, is gone.

The tables grow by 7 to 10%. A value's bytes lie in separate runs, so a repeated list is matched once for each. Adjacent bytes would save a fifth of the feeder indices, and cost an eighth of the members.
Zstandard's level 15 would save 10%.

## The push

What remains for a fragment is flat: 13 us on a detector with cold caches, of which BLAKE2b is a third and the allocator a fifth. The kernel and the emulator add about as much.
With 344 fragments on two planes to 3,400 nodes, I estimate a push at 16 core-seconds. In 150 ms, that kept every core of the host busy with real-time threads for most of a second.
Fragments then came over 80 ms apart, the nodes asked for the rest, and the answers added to the load.

- **A table of over 128 fragments is pushed over up to 700 ms,** and activates that much later after its proposal. A node derives its wait from the length of a fragment's proof.
  The rate also suits a real link: 150 ms would be 21 Mbit/s to a detector.
- **The emulator delivers a node's fragments together,** and the node reads them with one call. The nodes' own polling is gone. Its timers queued dozens of nodes on a core, at the priority of a trip.
  The emulator now wakes one at a time. That is the probable cause of the 5 to 9 ms at [rated size](leases.md#what-was-missed); I did not measure it apart from the faster decoding.

| case2869pegase, two runs each | control datagrams into the emulator | their median lateness, ms | a controller sends, Mbit/s | late trips |
| --- | --- | --- | --- | --- |
| 150 ms | 5.4 and 4.2 million | 82, 82 | 21, 14 | 14 of 760, 4 of 745 |
| Extended | 3.2 and 3.5 million | 5, 27 | 4, 2 | 0 of 683, 21 of 601 |

The hypervisor withheld 0.5 cores from each of the first two, and 2 and 7 from the others. In the last, tables stopped for 13 s. The later build also has cheaper tables.

## The disk

After an event every substation wrote its journal three times, and every detector twice: for the local default's loss, for the table that covers the event, and for the new layout.
On one host they share a disk with the controllers' log. In one run, 1,335 substation threads and every controller were waiting for it.

I first moved the field nodes' data to memory. That hides the disks that the test bed is meant to exercise, so I reverted it.
A restart takes all three from the next table, so **while a node has a table, these writes wait for its slot** in a period of 3 ms for each node, up to 10 s. Trips, reports, pickups and close orders do not wait.
The waiting substation threads fell to 0 to 2.5, in four runs. The price is in [the guarantees](../docs/guarantees.md). The run with 1,335 had also lost 10 cores to the hypervisor, so it overstates the gain.

## What is left

The push is still the largest load that a grid adds to the host, and a run on case2869pegase takes up to 50 GB. Two thirds of that table appear with the AC check's limits.
Sections smaller than a zone would cut a substation's part by more than half, but the top-up and the caps work on zones.

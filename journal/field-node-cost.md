# A field node's cost on a large grid

## Problem

The aim was that an event's size and a detector's cost do not grow with the grid. **That was not
reached.** From 1 to 10 times rated, a table takes 37 to 202 KB to each detector, and the bitmap of
the largest single event 114 to 918 bytes. Both grow for the sake of one case: a substation that
lacks the pinned table, and hears nothing but this detector. It has no time for a round trip, so the
event must tell it exactly which feeders to open.

## First round: where the information travels

Only the last option was built; the figures for the others come from the stress grid's entries.

| option | finding |
| --- | --- |
| A depth for each zone | It needs a feeder order that both versions share. There is none: after a load change of 0.4%, an entry of 11 feeders differed in 7. |
| The difference from the substation's older table | Small in steady state: 41 of 10,001 feeders for that change. But there are four possible bases to evaluate, and after a change of priorities the difference is the whole entry. |
| A bitmap on each zone's group | Constant for a receiver. The detector signs and sends 76 to 278 datagrams a round, which would hold its 10 Mbit/s link for 10 to 40 ms. |
| Controllers precompute each site's single entries | Constant for a line's site. But a cut-off substation is then late for every combined entry, and detectors can no longer relay tables. |
| Detectors receive only the zones that have not acknowledged the version | The only design whose cost follows the faults and not the grid. It adds a round trip to a 1.4 s lead that is already the limit. It also fails a substation or controller that acknowledged and then restarted. |
| **Compress the bitmap** | Chosen. Nothing that was on time becomes late. |

No design is constant in the worst case. If the entry changes completely and every target missed the
push, the whole entry must pass through the detector. So the event's size now follows the entry, at
under a bit for each target of a large one, and no longer the span of its feeder IDs. A detector
still receives every zone.

**A misleading measurement.** On the generated grid, zlib took the bitmap of 10,001 targets to 68
bytes, and that of 36,674 to 70. The generator protects feeders with a period of 25, and the
compressor had found it. With the protected feeders drawn at random, the first takes 918 bytes
against about 1,420 uncompressed. `node-cost-benchmark` uses the random grid.

## Second round: how it is encoded

`encoding-options-benchmark` computes successive versions, 2 s apart, with the test bed's load drift
and transducer noise, and seals each option's real datagrams. The figures are for the first of three
pairs of versions, whose table sizes were within 2%. Sizes are in bytes.

### A table, to one detector on one plane

| option | 1x | 4x | 10x | finding |
| --- | --- | --- | --- | --- |
| As built: a section for each zone | 37,028 | 84,707 | 202,323 | |
| Only the sections that changed | 37,028 | 84,707 | 202,323 | No gain. |
| The same sections, packed into full fragments | 35,640 | 56,271 | 120,254 | To relay a zone, the detector must rebuild the substations' hash tree. |
| One Zstandard frame for all zones | 30,834 | 42,519 | 82,240 | It must also compress each zone again, bit for bit as the controller did, or the signature fails. That ties every node to one release of the library. |
| That frame, with the previous version as its dictionary | 20,193 | 20,469 | 40,450 | The same, and one lost version makes the next unreadable, so the full form must remain for repair. |
| The same, after the priorities were reversed | 23,320 | 24,064 | 47,471 | |
| The common section alone | 520 | 821 | 1,419 | Enough to pin a version, but not for a bitmap or a relay. |

**Wrong guess: most zones do not change in 2 s.** All 400 changed in every version, as did all 40 at
rated size. A threshold is a running sum of measured load, so noise on one feeder moves the thresholds
of every later one, in every zone. Rounding them coarsely enough to hold still would add to every shed.

So of the 202 KB, 82 KB is the manifests, signatures and proofs of part-filled fragments, 38 KB is
lost by compressing the zones separately, and 42 KB repeats the previous version. Those parts are ours. The last 40 KB is what a general
compressor could not predict from the previous version. A purpose-built one would do better, but some
of it is inherent: a detector that can serve any zone must receive every zone's new measurements.

### An event's targets

| option | 1x | 4x | 10x | finding |
| --- | --- | --- | --- | --- |
| Targets of the largest event | 1,005 | 4,003 | 10,014 | |
| As built: one compressed bitmap | 121 | 383 | 913 | |
| A bitmap on each zone's group: the largest | 28 | 28 | 28 | Constant for a substation. |
| and the signed datagrams for each repeat | 8 | 31 | 76 | It moves the growth to the detector's link and signatures, where the deadline is. The bitmap as built takes 1, 1 and 2. |
| Protected feeders left out of the numbering | 83 | 181 | 337 | The list of protected feeders belongs to the version, which this substation lacks. With an older list, every later bit would open the wrong feeder. |
| The difference from the previous version's entry | 15 | 13 | 11 | Constant in steady state. |
| The same, after the priorities were reversed | 227 | 723 | 1,836 | Twice the present size, and useless to a substation that missed two versions. |

An event's first copy normally has no bitmap, and is the same size on any grid. A line's bitmap stays
at 14 to 26 bytes. What grows is the list for a loss of supply, because the generated grids lose the
same share of their load, on ten times as many feeders. The 8% of feeders that are protected at
random alone cost 0.40 bit for each feeder in the shed zones, about 550 of the 913 bytes.

## Decision

None of the second round was built. The only constant options either remove the relay and the bitmap,
or hold in steady state and fail in the case that the bitmap exists for. The others divide the slope
by 1.7 to 5, for a second form of every table and a new wire version. At rated size the simplest of
them saves 4%.

At ten times rated a detector spends 8% of a 10 Mbit/s link on each plane and 0.4% of a core, most of
it on a background thread. The limit is the push: 202 KB takes 162 ms on that link, which is already more
than the 150 ms over which it is paced. Beyond this size, pack the fragments first.

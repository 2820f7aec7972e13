# The top-up, computed by each substation

## Problem

When a storm moves to a new table, the next event *tops up* the earlier events' shed to the new entry. That took every zone of both tables, so the detector computed it and sent a bitmap. This had two faults.

- The detector must first hear an event that is in flight. Two events 37 ms apart across a change of table tripped after up to 165 ms, with nothing down.
- Substations opened whatever the bitmap named, so one stolen detector key could open any sheddable feeder.

## Options

Sizes are compressed, for one table. The public cases are stressed, with 12,000 feeders and 600 contingencies.

| each substation receives | rated | ACTIVSg2000 | case2869pegase |
| --- | --- | --- | --- |
| The common section and a mean zone, as before | 8.6 KB | 48 KB | 46 KB |
| The whole table | 34 KB | 205 KB | 189 KB |
| As before, plus a summary: the balance list and the single entries | 13.5 KB | 58 KB | 60 KB |
| As before, plus its own zone's loads (chosen) | 6 bytes more | not measured | not measured |

For the accuracy I computed a table, lost one element, and computed the next table. One or two random events were then shed on the first, and a third on the second. The reference is the
top-up from the whole tables. A case misses if its total differs from that by over 5% and one feeder.

| rule | too little, of 9,477 | too much | worst miss |
| --- | --- | --- | --- |
| No top-up | 117 | 0 | 1,156 MW |
| The summary | 9 | 141 | 199 MW |
| The summary, with the old table's pairs that contain the covered event | 13 | 0 | 127 MW |
| Each zone reaches its own part of the entry | 0 | 27 | 588 MW |
| The same, but a zone adds at most its share of the growth in all zones | 71 | 1 | 448 MW |
| The same, but a zone adds at most the whole growth (chosen) | 4 | 2 | 64 MW |

I had expected a summary to be needed, and it was the worst of these. On the public cases most relief is in the terms of pairs, which are most of the table.

A zone needs no other zone, because a table that covers a new event keeps the order of the balance list. Its one failure is relief that the new table has moved to another zone, which then opens twice. The storm budget's terms already bound each
entry's load in all zones, so the difference of two such bounds limits the top-up at no cost in bytes. The only new data is each feeder's load, which a zone's thresholds do not give at the end of a run.

The bounds do not show where in a feeder a level ends, which kept a run-down's top-up closed. So the limit also allows one feeder if the carried events reach into the balance list. The counts above are from before that change.

The rule has one known gap. If the new event's target is open already, and the carried entry has left that zone altogether, that zone cannot replace it. I took this for rare, but
`triple_within_200_ms` on real processes hit it on every run: 923 MW for an entry of 1,027, and the stages tripped. So the detector still sends that remainder in its bitmap, within the signed entry.

## A substation that lacks a table

| option | result |
| --- | --- |
| The detector forwards the signed single entry | Rejected by reasoning. Two events' combined entry would wait for a fetch, a round trip of 160 ms. `CombinedEntryOpensOnTimeWithoutTheTable` shows that the bitmap meets the deadline there, and the deadline comes first. |
| It forwards the signed sections | 34 to 205 KB in place of one datagram, for each event. |
| It forwards the certificate, as proof that the version exists | Not built. It would also cover the time in which the controllers publish nothing. |
| The substation checks that it has missed a version (chosen) | No bytes. A substation whose tables are on time takes no feeder from a bitmap, except within the signed entry. |

My first check required the snapshots to be a period apart. A random seed refuted it: a leader takes a snapshot up to 500 ms late, and two targets stayed closed. It now uses the signed activation time.

So a stolen key can still name sheddable feeders at a substation whose next table is overdue. It can no longer name a protected one. That costs a late trip if a table that lifts a protection is missed just before an event that needs the feeder.

## Outcome

Both scenarios of a late top-up now meet the deadline. 160 random seeds, with 2,608 episodes, had no violation of P1, P4 or P5, and one of P2: the one above.

`trip-path-benchmark` times one zone's selection on the rated grid. These are medians of three alternated runs, with the worst in brackets. "Before" also lacks the signed balance.

| | before | after |
| --- | --- | --- |
| One event | 0.8 us (0.8) | 0.8 us (0.9) |
| Three events | 3.4 us (3.4) | 3.4 us (3.8) |
| 16 events | 127 us (152) | 89 us (94) |
| The top-up for three events | in the detector | 107 us (129) |
| The top-up for 16 events | in the detector | 544 us (546) |

The signed balance alone had made 16 events 47% slower. Evaluating the earlier events once, and not again for the entry with the last one, more than repaid that.

The top-up allocates. A substation computes it only at a change of version, and only if one of its own feeders is in the entry and has no command yet.

# Tables as deltas

## Problem

At the target size a substation received 620 kbit/s on each plane, and decoded a whole table on its trip thread in every period, although the plan behind it was kept. The goal was a quarter of the traffic.
[An earlier estimate](unicast-tables.md) had compressed each section against its predecessor with Zstandard, and saved only 15 to 48%: a changed weight ends a match, and the columns' offsets all move.

## Decision

- Terms and feeders are number lists with a terminator, so a change stays local. A node reads them in place.
- The leader encodes a delta of each decompressed section, and commits it with the table. Every controller so derives the same fragments, whatever its Zstandard, and a majority can sign them.
- The signed tree also covers each section's result. A wrong base therefore costs one table, and never gives a wrong one.
- A node that lacks the base fetches the [whole sections](mass-repair.md). Every node decodes on a worker.
- Below format level 2 nothing changes: such a table has no delta, and its manifest and requests keep their bytes.

The measurements of the alternatives from the time of that decision, and of the encoder's constants, were lost. Those below are later ones.

## The delta

These are means of ten tables of `kept-tables-benchmark`, in KB. A is case2869pegase and B the stressed ACTIVSg2000, with 600 contingencies; S is case9241pegase with 1,000. All have units.

| | common section: whole; edits of bytes; with merges | all zones: the same | applying all sections, ms: bytes; merges |
| --- | --- | --- | --- |
| A, tables 11 to 20 | 54; 27.5; 20.9 | 148; 65; 58 | 0.9; 1.4 |
| A, the ten from the largest loss | 61; 43; 34 | 172; 116; 109 | 1.5; 2.0 |
| B, tables 11 to 20 | 57; 18.7; 13.6 | 211; 63; 56 | 1.0; 1.8 |
| B, the ten from the largest loss | 49; 33; 27 | 186; 121; 113 | 1.6; 2.2 |
| S, tables 11 to 20 | 133; 84; 57 | 341; 151; 121 | 2.5; 4.0 |

The first encoder aligns bytes, and adds small residuals. A term's members are stored as increases, so a new or removed term cost it two edits, and about 15 bits. A *merge* walks two lists of terms by their members.
It takes longer to apply, since it parses every term of a changed list. A detector saves about as much on the fragments that it no longer receives; that was estimated, not measured.

| tried | result |
| --- | --- |
| Copying the kept terms as bytes | No faster: 1.44 ms against 1.39. Reverted. |
| Zstandard's level 16; level 1; matches of at least 7 bytes | 3% smaller, at twice the encoder's time; the same size; 2% smaller. |

A delta is not made if it has over 1,024 leaves. Its proofs would leave no room for a relay's recipients, and without multicast the leader would send every copy itself.

## What stands in the way

| a steady table on one plane: datagrams; KB; ms to assemble and to decode | edits of bytes | with merges |
| --- | --- | --- |
| A, a substation of the largest zone | 66; 72; 0.9 and 2.5 | 49; 54; 0.3 and 1.9 |
| A, a detector | 138; 149; 1.5 and 5.1 | 114; 122; 0.8 and 3.7 |
| B, a substation of the largest zone | 31; 34; 0.4 and 1.3 | 24; 26; 0.3 and 1.0 |
| B, a detector | 128; 130; 1.7 and 5.5 | 111; 110; 0.7 and 3.9 |

The second column's build also has a faster encoder for hashed bytes and another planner, and the busy host's load differed, so the times show no gain of the merges. A substation's tables are 214 kbit/s on A, and 102 on B.
On 16 machines, with losses and before the merges, substations received 372 and 204 kbit/s in all, against 713 and 335 without deltas.

**The goal of 155 kbit/s is missed on A, because the tables really change.** In a quiet period of A, 15% of the 30,000 storm terms get another weight, most of them by more than two steps, 8% are new and 6% go. That is three quarters of the common section's
delta. In the largest zone, a quarter of the constraints have an ID that the previous table lacked, and nearly all the others have other terms and feeders. After a loss two thirds of the terms change, and the whole table is often pushed.

Keeping a term's old, higher weight for longer would remove many of these changes, but withholds relief earlier in a storm, so it was not tried. The rest needs a planner that changes fewer entries.
A quarter of each datagram is its manifest, signature and proof, which let any node relay it.

A substation's profile is flat. On 16 machines with A, before the merges, applying deltas was 3% of its 7.5 ms in a period. Hashing the result and the page faults of its new memory were not separated from the rest.

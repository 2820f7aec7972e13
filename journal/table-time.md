# The time of a table on large grids

[The kept plan](kept-plan.md) continues this, and replaces what it says about overdue tables.

## Problem

A table must be ready 1.4 s after its snapshot. In a running cluster it took 2.2 s at the growth size
(2,400 substations, 1,000 contingencies) and 2.5 s at the stress size (12,000 substations, 300
contingencies). The aim was well under 0.5 s for both, on 4 to 8 threads. **That was not reached.**
These are alternated runs of the first and the last version, in ms, at a load average of 90 to 160:

| grid | 4 threads, before | after | 8 threads, before | after |
| --- | --- | --- | --- | --- |
| rated | 171 to 226 | 206 to 359 | 108 to 109 | 130 to 146 |
| growth | 1,183 to 1,720 | 1,305 to 1,696 | 638 to 815 | 697 to 731 |
| stress | 2,591 to 2,879 | 905 to 985 | 1,775 to 1,962 | 549 to 709 |
| stressed ACTIVSg2000 | 518 to 532 | 1,208 to 1,414 | 449 to 1,382 | 1,079 to 1,509 |

So the stress size is three times as fast. At the growth size, the steps below only paid for the new
work, and the public cases are slower than they were.

Two corrections of wrong answers came first, and both added work: [the proof for
triples](triple-proof.md), and [margins](branch-margins.md) with a smaller gap between target and limit.
The second tripled the insecure triples at the growth size, from 5,658 to 17,288.

At the stress size, the dense matrix of load buses by branches (1.1 GB) was most of the time: 3.1 s of
CPU to fill it, 3.8 s to read it by rows for the bounds, and much of the singles' 1.5 s.

## Reuse across cycles, rejected

The matrix depends on the topology alone, so it could be kept. But the topology changes at every event,
when a late table matters most, and each controller would hold a gigabyte. Once the matrix is gone,
what depends on the topology alone is the factors and the outage columns: 56 of 3,100 ms at the growth
size. So nothing is kept, and a table still depends only on its inputs.

## Steps

The host was shared, at a load average of 35 to 400, and one binary's times vary by up to half. The
first two columns are seconds of CPU for `ras-arm --threads 1`, file handling included, as the range of
three alternated runs. Each row adds to the one above. Most single steps are within that noise, so the
last column has the phase or function that the step aimed at, from one profile each.

| step | growth | stress | its own target, in ms of CPU |
| --- | --- | --- | --- |
| dense matrix, with the proof | 3.8 to 4.1 | 10.3 to 13.4 | |
| one sparse solve for each effect; rows in blocks of 16 | 3.1 to 3.9 | 2.8 to 3.7 | stress: model 3,090 to 165, bounds 3,767 to 866, balance list 219 to 14 |
| columns of the factors ordered by level | 3.6 to 4.2 | 3.7 to 3.8 | a solve, relative to its flows: 2.1 to 1.7 at growth, no gain at stress |
| entry sets with an index of their words | 2.9 to 3.8 | 2.5 to 2.9 | growth: 274 in two set functions, to 51 in the largest |
| a strong pair solved for all thirds at once; pair filter on all threads | 2.8 to 3.5 | 2.9 to 3.5 | growth: transfer bounds 400 to 264 |
| *the new margins and the cascade limits* | 4.1 to 4.7 | 3.3 to 6.7 | |
| columns of recurring buses kept | 4.3 to 4.9 | 3.1 to 5.7 | growth: amendments 1,427 to 615 |
| linear programs over the goal's zones only | 3.9 to 4.3 | 3.1 to 5.3 | stress: 279 to about 70 in the optimizer's loops over all feeders |
| no kept columns for singles; margins on all threads; prefix sums over used buses; level order in groups | 3.4 to 4.3 | 3.2 to 4.0 | singles 728 to 416 at growth, 1,097 to 663 at stress |
| an envelope charged to one member; pairs filtered in tiles | 2.7 to 3.8 | 3.2 to 3.6 | growth: 44,814 to 24,549 pairs at level 3 |
| AVX2 in four loops, and arrays aligned to 64 bytes | 2.9 to 3.3 | 3.1 to 3.3 | growth: flows 397 to 162, bounds 314 to 136; stress: block solves 781 to 562 |
| a triple evaluated from what its third adds | | | stressed ACTIVSg2000, levels 3 and 4: 2,754 to 3,493 before, 2,003 to 3,453 after |

The sparse solves changed the size of a table by under 0.1%, through rounding. They also removed the checkpoints of the balance list and their
bit-plane corrections.

Rows are solved in floats, which halves the vector operations. That is accurate only because the forward
substitution, where the two ends of a branch cancel, is sparse and stays in double precision.

## What did not work

- **`-O3`** for the whole library: no difference in three alternated runs on four grids.
- **Kept columns for every small shed.** A single entry's buses seldom recur, and at the stress size
  each column is 95 KB of fresh pages. The singles became slower.
- **The first AVX2 block solve** was slower than the baseline. It copied its sums through the stack in
  16-byte pieces, and a column straddled two cache lines.
- **Numbering the envelopes by owner**, so that a hub's are adjacent: about 7%, within the noise.
- **Keeping freed memory** (`trim_threshold`) removes nearly all page faults from the second table on,
  but only 4% of the time. It would also apply to every arena of the API's threads.

## What is left

On the generated grids, no phase is above 30% of the time. At the stress size, the margins and the bounds each visit all 330
million sensitivities, at under 2 ns each, and the singles run about ten solves each. At the growth
size, half of the time goes to finding and amending 17,000 triples that exceed a limit. A wider gap
between target and limit would remove most of those, at the price of a larger shed for every single.

## Overdue tables

I had timed only intact grids. In a rated cluster on stressed ACTIVSg2000, at a load average of about
140, tables took 1.1 to 2.1 s, and 4.2 and 6.3 s after outages. An episode outlived its table, and the
local default opened 1,548 feeders.

The budgets count work, so no value suits every host. The options, of which only the last was built:

| option | outcome |
| --- | --- |
| Smaller budgets | Alarms more sets on a host that has the time. |
| Publish with `max_verified_size` 2 | Leaves insecure triples with no alarm. |
| **At the deadline, alarm the pairs whose triples have not been searched** | Sound, and only a late table pays. |

The scheduler requests the stop of a token, so the calculation still reads no clock. In the next run, on
another seed and an overloaded host again, no table took over 1.7 s, and no default trip occurred. One
of the four tables in use had been cut short, and alarmed 16,673 pairs and not 38.

The search for triples also kept one array of bounds for each flow of a pair, and read them across. A
list of flows for each third member, and a test against the least margin before the exact one, took the
two functions from 2,370 to 1,150 ms of CPU, in one profile each. Computing an exact margin only where its bound
fails, together with smaller tasks, took 8 threads from 860 to 987 ms to 757 to 813 ms at the stress size, and
from 1,076 to 1,189 ms to 976 to 1,079 ms on stressed ACTIVSg2000, on a busy host.

The margins for each set still cost time. These are three alternated runs on 8 threads of an idle host:

| grid | margin for each branch, ms | for each set |
| --- | --- | --- |
| rated | 90 to 113 | 102 to 110 |
| growth | 525 to 561 | 546 to 642 |
| stress | 381 to 412 | 580 to 643 |
| stressed ACTIVSg2000 | 581 to 598 | 752 to 787 |

An earlier series on the same host, which also looked idle, gave 917 to 1,427 ms for that last row's old
code. So half of the 1.1 to 1.5 s above was the host, whose speed varies even then.

## Recorded measurements

### Release 0.1.0

These are, for release 0.1.0, `compute_time_ms` and `encoded_bytes` of `build/bin/ras-arm GRID.json --threads N`, as the
range of three runs on an otherwise idle 32-core AMD EPYC virtual machine. A controller uses half of its
host's cores, up to 8.

| grid | 4 threads | 8 threads | common section and largest zone | all sections | details |
| --- | --- | --- | --- | --- | --- |
| rated size | 126 to 140 ms | 102 to 110 ms | 1.2 KB | 26 KB | 19 KB |
| 2,400 substations, 1,000 contingencies | 0.85 to 0.90 s | 0.55 to 0.64 s | 2.1 KB | 74 KB | 51 KB |
| 12,000 substations, 300 contingencies | 1.04 to 1.06 s | 0.58 to 0.64 s | 1.5 KB | 85 KB | 119 KB |
| ACTIVSg2000 | 0.34 to 0.36 s | 0.21 to 0.23 s | 6.0 KB | 61 KB | 30 KB |
| ACTIVSg2000, stressed | 1.30 to 1.48 s | 0.75 to 0.79 s | 21 KB | 192 KB | 110 KB |
| case1354pegase | 0.79 to 0.95 s | 0.55 to 0.57 s | 22 KB | 160 KB | 92 KB |
| case1354pegase, stressed | 0.82 to 0.92 s | 0.50 to 0.55 s | 18 KB | 150 KB | 103 KB |

The public cases are far more coupled, and exceed the generated grid's budgets of 200 ms, 6 KB and
60 KB. The JSON form of a stressed one is 17 to 19 MB. Only controllers hold the details.

`build/bin/arming-benchmark` times the other operations:

| operation at rated size | time |
| --- | --- |
| one zone's part of an entry, ten events | 1.3 us |
| screening one telemetry sample | 12 ns |
| make-up for a tenth of the largest entry | 3.2 ms |

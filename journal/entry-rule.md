# The entry rule and its verification

## Problem

A table must give a monotone entry for each of 4.5 million triples, in about 60 KB, computed in
200 ms. Each entry must be secure or alarmed, and close to a linear program's minimum.

All figures come from a scratch program that compared entries with a power flow and with the
product's own linear program solved from scratch for the set. "Close" sets are drawn from a
contingency's 8 nearest by hop count. "Ratio" is shed over that minimum, and "monotone ratio" is shed
over the minimum given the entries of the subsets. Each is median / p95. The grids changed while
this went on, so compare figures within a table only. The host was shared, and CPU times vary by
half. The independent figures are in `docs/verification.md`.

## What stayed from the first version

- **Not one list for each zone.** It was rejected on paper and not measured: the relief of a branch
  differs within a zone, and differently for each branch. Singles are explicit entries from a small
  dual simplex solver, and each branch has its own list.
- **One shape for everything but the balance:** a level that is a sum of terms, against a threshold
  for each feeder. Explicit entries are the special case of one term. That let the calculation be
  rewritten while the format, and both independent implementations, stayed as they were.
- **Terms live in zone sections.** The common section is under 400 bytes.
- **Balance credits by segment.** A unit's local shed also counts for the balance. A plain
  subtraction is unsafe when two entries share feeders, so each segment counts the largest credit.
  With credits removed, the largest single on both stressed public cases became insecure, because
  the balance list added feeders that its linear program had avoided. On the generated grid they
  only move the p95 ratio of random triples from 1.25 to 1.21.

## Option 1: additive terms for each branch (commit def030a)

Each contingency loads each branch by its own flow change, and pair and triple terms correct the
sum where verification finds an overload.

It over-shed. Two units in one zone need 110 MW and got 233 MW: the zone has three corridors, each
corridor's list began at its own end of the zone, and none counted the others' shed. With both
circuits of a corridor open, their lists still fired (110 MW for 40), which a zero weight for a
branch's own outage fixed. A term cannot be negative, so verification cannot take an excess back.

## Option 2: pair terms only (chosen)

| stressed ACTIVSg2000 | bytes | monotone ratio p95, close pairs | close triples | random triples insecure and not alarmed, of 5,000 |
| --- | --- | --- | --- | --- |
| additive, lists down to 10% sensitivity | 114 K | 1.47 | 1.13 | 44 |
| no additive terms, one list for each branch | 102 K | 1.12 | 1.32 | 60 |
| the same, a list for each branch and dominant contingency | 97 K | 1.11 | 1.04 | 64 |

With one list for a branch, each pair term includes the part of the list that the single has shed
already, and a triple adds that part twice. Leaving the dominant contingency's entry out of its
own list makes a weight about equal to an overload, and those do add up.

The price is more silent misses, also in cascades: 106 of 300 random sets of ten, against 80. I had
expected the additive rule to matter far more there.

Other things tried, on the same grid:

- Lists down to 2% sensitivity and not 5%: fewer explicit entries, but 4 KB more in all.
- Sizing each pair term 15% above its overload: close triples missed fell from 11 to 5 of 1,000, but
  the monotone ratio of close pairs rose from 1.16 to 1.26. Rejected.
- A cost limit of 50 and not 25 MW for each MW of overload: 170 and not 259 of 2,000 close sets
  alarmed, for 26 KB. Taken.
- Moving harmful buses to the end of the balance list does nothing there, but on case1354pegase it
  cuts needless alarms from 173 to 47 of 1,000 close triples.

## Finding the triples that fail

My guess was that misses would be three lines at one substation. Most were distant: one entry sheds
hundreds of MW, which loads some other branch, and two such effects add. Adding the pairs' flows by
inclusion and exclusion predicted nearly every miss that I looked at, so that became the screen.

| stressed ACTIVSg2000 | triples listed | random triples insecure and not alarmed |
| --- | --- | --- |
| no screen | 860 | 1.2% |
| alarm a prediction above 99% of the rating | 194,000 | 0.16% |
| above 100% (chosen) | 46,000 | 0.25% |
| above 101% | 33,000 | 0.40% |
| amend every prediction above 99% | 2,400 | 0.16%, in 435 KB and 10 s |

Most predictions between 99% and 100% are two pairs that are each just under the limit. The
remaining misses are third-order effects, mostly at 101 to 105% and up to 114%. Solving every triple
would take about 40 s of CPU, so they remain, and are published.

The choice of coupled triples went wrong twice. Similarity of flow changes alone missed 10 of 1,000
triples that are close by hop count, so both measures are used. Skipping any triple with a member
that is independent of both others looked safe, and the independent check found 8 misses on the
unstressed case: a line can be independent of each circuit of a double line but not of both. That
check also found three units whose pairs need no shed while the triple does, and a triple whose
frequency reached 48.77 Hz because the linear balance ignores the 100 ms delay and lost inertia.
Later it found a close triple that was skipped because small flow changes had been left out of the
similarity. Those are why supply triples are verified and large losses get a run of the frequency model.

## Margin

A flat 2% of the rating failed on real processes. On ACTIVSg2000 a branch went from 98.0% at the
snapshot to 100.5% some seconds later, because its flow is a difference of large terms. The sum of
the magnitudes of all buses' contributions was 22 times its rating, but over twice the rating on 513
branches. The root sum of squares over zones is 8 times there, and over twice on 28. The margin
follows that.

## Time

A full power flow of a pair streams about ten vectors of 2,000 to 3,500 floats. A bound on the
change of each outage's transfer proves most pairs independent from a few scalars: 1,627 of 44,850
need the full flow on the generated grid, and 10,205 on ACTIVSg2000. Together with skipping
triples of unrelated contingencies, that took the generated grid from about 750 to 260 ms of CPU.
ACTIVSg2000 remains slow: 1.3 s of CPU, of which coupled triples took 0.7 s and pairs 0.3 s. Each
bus that a combination adds streams a 14 KB column from a 15 MB matrix, so it is bound by memory. In
one run each on a busy host, 10 neighbors and not 14 nearly halved the triples' time, with the same
misses among close sets; 11 is used. Allowing almost no linear programs saved a sixth of it but
alarmed 46 more of 1,000 close triples, and four list steps and not eight saved nothing.
Compiling for AVX2 gave nothing that stood out from the noise in three alternated runs.

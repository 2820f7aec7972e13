# The entry rule and its verification

## Problem

A table must give a monotone entry for each of 4.5 million triples, in about 60 KB, computed in
200 ms. Each entry must be secure or alarmed, and close to a linear program's minimum.

All figures come from a scratch program that compared entries with a power flow and with the
product's own linear program solved from scratch for the set. "Close" sets are drawn from a
contingency's 8 nearest by hop count. "Ratio" is shed over that minimum, and "monotone ratio" is shed
over the minimum given the entries of the subsets. Each is median / p95. The grids changed while
this went on, so compare figures within a table only. The host was shared, and CPU times vary by
half. The independent figures are in `docs/figures.md`.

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

This screen, and the allowance below, have been replaced by [a proof](triple-proof.md).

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

## An allowance for the third-order term

The screen above left about 0.1% of random triples insecure and not alarmed. Printing each miss with
its changes and interactions showed three causes:

- Two pairs each get relief from the same feeders, and inclusion and exclusion counts it twice. One
  triple was predicted at 78% of the limit and was at 110%.
- Interactions below 1% are dropped, while the threshold was the rating itself, with no margin left.
- The terms of two pairs add up on one relief list and shed feeders that neither pair does.

The first and third need two large interactions. So the prediction now adds k times the second
largest magnitude of the three, which is 0 for a pair with an unrelated third member. Discounting
each negative interaction was rejected on paper: it would alarm all 298 triples of such a pair.

Each cell is the misses among 100,000 random triples, by the product's own power flow, and the
share that is alarmed. The budget is in predictions for each contingency; beyond it a pair stands
for all its triples.

| k | threshold | budget | ACTIVSg2000 | stressed | case1354pegase | stressed |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | rating | 1,000 | 20, 0.7% | 166, 1.5% | 207, 3.1% | 70, 1.3% |
| 1 | rating | 1,000 | 14, 0.7% | 91, 2.1% | 101, 4.0% | 40, 1.6% |
| 1 | limit | 1,000 | 4, 0.9% | 47, 4.0% | 9, 19.1% | 19, 3.1% |
| 2 | limit | 1,000 | 4, 1.0% | 5, 18.5% | 5, 25.8% | 12, 3.7% |
| 2 (chosen) | limit | 3,000 | 4, 1.0% | 12, 5.0% | 26, 7.1% | 12, 3.7% |
| 2, shared lists verified | limit | 3,000 | 4, 1.0% | 11, 4.3% | 25, 5.9% | 12, 2.9% |
| 3, shared lists verified | limit | 3,000 | 4, 1.0% | 7, 4.7% | 24, 6.4% | 11, 3.2% |

I expected the triples that share a list to be most of what remained. Verifying all of them (39,000
to 60,000 more power flows on three of the grids) removed two misses, so it was dropped.

The chosen row has 54 misses in 400,000 where there were 463. Six are above 102% of a rating, and
the worst is at 120% (135% before). It is still no proof. The price: two to three times as many
alarmed triples on three grids, and details of 97 KB and not 48 KB on stressed ACTIVSg2000. That
grid's local default exceeds the budget, so 308 and not 99 of its 500 close sets are alarmed. The
generated grid alarms nothing, and verifies 2,025 predictions and not 773.

Since no screen covers every set, the controllers also run a power flow of the set that did occur,
and raise `entry_insecure`. It runs once for each entry, on the reporting thread, 0.9 s after the
last event.

## Time on large grids

[table-time.md](table-time.md) continues this, without the dense matrix.

On one thread at 12,000 substations, the solves for the sensitivities (with their permutations and
flows) were 31% of the samples, adding bus columns to flows 17%, and reading rows of the column-major
matrix 7%. At 2,400 substations and 1,000 contingencies the triangular solves were 2%, and no
function was above 12%. So I was wrong that reusing sensitivities between tables would help there,
and did not build it.

Times are in ms on one thread, with the variants run at the same moment on a host with a load
average of 60 to 110. All but the first row include the wider screen, and give identical tables.

| variant | 12,000 substations | 2,400 substations | stressed ACTIVSg2000 |
| --- | --- | --- | --- |
| before | 18,221; 15,857 | 3,218; 2,561; 3,282 | 2,702; 2,450; 2,121 |
| 8 right-hand sides for each pass | 16,176; 11,463 | 4,034; 2,138; 2,813 | 3,274; 2,635; 2,016 |
| and huge pages | 17,747; 15,879 | 4,677; 2,152; 3,001 | 3,513; 3,071; 2,044 |
| 8 right-hand sides, 4 columns added in one pass (chosen) | 11,183; 13,746 | 3,879; 2,770; 2,833 | 2,807; 1,691; 1,636 |
| and huge pages | 13,569; 12,455 | 5,044; 2,390; 2,685 | 1,898; 2,223; 2,046 |

Block solves fell to 11% of the samples. The gain is about a quarter at 12,000 substations, and
within the noise at 2,400. Huge pages (`madvise`) tripled the system time, in clearing pages, and
were dropped. What remains is bound by memory: each shed bus streams a dense column. The next step
would be to drop the rows of branches that no outage or shed can bring near their limit.

The wider screen made sorting the case lists 6.7% of the samples on stressed ACTIVSg2000, all on one
thread. They are concatenated sorted runs, on which `std::sort` fell back to heapsort. A merge sort
takes 2.9%.

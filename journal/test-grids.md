# Grids that need the scheme

## Problem

A test of load shedding needs a grid on which most contingencies are insecure, a shed can secure
each of them, and the largest needs 800 or more feeders on every seed.

## Bivarra

A random mesh rated near its flows was not tried: an outage there overloads some branch, but nothing
makes it one that shedding can relieve. The generator builds load pockets instead.

| option for a zone's supply | outcome |
| --- | --- |
| N equal lines | Rejected on paper. Losing one of 5 adds 25% to the others, but one of 20 (1,000 contingencies in 40 zones) adds 5%, which is inside drift plus margin. |
| Corridors of two circuits and one transformer | Chosen. Losing a circuit adds about 70% to its twin however many corridors there are. |

The largest interconnector is computed, not tuned: the frequency headroom plus a sixth of the feeders
at their mean size. Shedding in ID order takes between 900 and 1,100 feeders on each of ten seeds.
On seed 1 the table's entry has 1,001.

**Wrong guess: any overload will do.** Circuits were first rated for 72 to 90% of their flow after the
twin's loss. One circuit out then needed a larger shed than both out, since the other corridors take
over. A monotone rule cannot return load, so close pairs and triples shed 1.26 times the linear
program's minimum at the median (seed 1, 400 sets). At 82 to 92% the median is 1.06, with the same
284 of 300 singles insecure. That change makes the grid easier, not the arming better, which is why
the verification reports the public cases too.

**Wrong guess: dispatch is a detail.** The simulator first scaled every infeed with the load and
capped it at capacity, while the local default assumed fixed imports and no caps. On Bivarra both
were secure. On stressed ACTIVSg2000 at 110% load, 36 of 300 singles were insecure with no alarm,
and 0 once both used one dispatch. The lesson holds for a real grid: the default is only as safe as
its assumed peak dispatch.

## Frequency

A 5% droop on all capacity would give a headroom of several gigawatts, so that no generator needs a
shed. The effective droop is 20%, for a headroom of 631 MW on seed 1. A governor with lag alone is
lightly damped: frequency swings back through nominal while the deficit persists, so a measured
frequency would say nothing about the headroom left. A fast fraction of 0.3 damps it.

Scenarios restore within seconds, and the next event would start from a depressed frequency. Rather
than stretch each scenario by minutes, the return of the last element resets the frequency. Events
with no restoration between them do accumulate.

## Public cases

Measured with their own ratings and a DC flow:

| case | base loading | non-splitting outages that add an overload | largest unit |
| --- | --- | --- | --- |
| ACTIVSg2000 | 90% | 3 of 2,756 | 1,351 MW, 2% of the load |
| case1354pegase | 105% | 179 of 1,430 | 3,425 MW |
| ACTIVSg200 | 70% | 0 of 173 | 384 MW |

So ACTIVSg2000 as published exercises almost nothing. Options for an 800-feeder event:

| option | why not |
| --- | --- |
| Tiny feeders, so that the largest unit needs 800 | Only 8% of the load could be shed, too little for any line overload. |
| Small feeders first in each zone's order | Depends on how arming orders feeders. |
| One large infeed at one bus | Needs many raised ratings around it, and changes the base flows. |
| **The largest units as terminals of one interconnector** | Chosen. Base flows stay, and 2 ratings are raised. Its entry had 1,111 feeders. |

Line contingencies need lowered ratings: 186 of 3,206. That is a different grid, so it is an explicit
option that provisioning never sets, and the verification covers both forms.

**Wrong guess: raise only the ratings that the base case exceeds.** That left a branch of
case1354pegase at 99.9%. It was inside the arming margin, so the table alarmed all 300 singles. The
threshold is now 95%.

**What the stressed case found.** The first rated run on it left one branch at 100.5% with no alarm.
It was at 98.0% in the table's snapshot, and drifted 0.5% a second, since its flow is a small
difference of large terms. No Bivarra branch behaves so. Recording the loading right after the shed,
instead of at the end of the episode, would have passed the run (99.9%) and hidden the weakness. The
arming margin was made to grow with a branch's exposure to drift instead.

## The design in detail, as first built for release 0.2.0

### Bivarra

Each zone is a load pocket. Its substations form a ring with chords, fed from a double-circuit
backbone through three or more *corridors*: two parallel circuits in series with one transformer.
Weak ties join neighbouring zones.

| part | at the rated size |
| --- | --- |
| load | 15,000 MW. Feeder sizes are log-normal. 4% export, 8% are protected, and 40% have an under-frequency stage. |
| interconnectors | Four, at 95 to 98% of capacity, with about 22, 11, 8 and 6% of the load. The first is sized so that its loss sheds a sixth of the feeders. |
| generators | Four large units of 5 to 6% of the load, flexible units on the backbone, and two local units, each 20% of the zone's load, in every second zone. |
| contingencies | IDs 0 to 3 are the interconnectors. Then come 44 generators, 240 corridor circuits, and 12 backbone circuits that need no shed. They lie at about 215 detector sites. |
| corridor ratings | A circuit is rated for 82 to 92% of its flow once its twin is lost. With fewer than 12 zones the overload shrinks, so that the frequency allows its relief. Everything carries at least 1.22 times its base flow. |
| other ratings | At least 1.5 times the largest flow over the loss of each large infeed, with sheds in random zone orders, and the loss of each corridor. |

Bivarra suits a zone-based scheme by construction, since the feeders of one zone relieve its
corridors about equally. The public cases are the harder test; see verification.md.

Limits: at most 100,000 substations, 2,000 zones, 1,000,000 feeders and 10,000 contingencies; at
least one substation and four feeders for each zone.

### Stressed import

Public cases seldom need a shed. `ras-grid --stressed`, and a scenario's `case` unless `stressed = false`,
turn one into a grid that needs the scheme. Its impedances, bus loads and base flows stay. Never use this
for a real grid.

- The AC data is dropped. The inertia constant is 2 s, the droop 1 and the damping 0.5.
- Two thirds of a bus's load is one protected feeder, where the bus has several.
- The largest units become the terminals of one interconnector, until its loss sheds a sixth of the feeders.
- Every branch is rated for at least 115% of its base flow, and of its flow after that loss with a pro-rata shed.
- For each contingency that needs no shed, one branch that shedding can relieve is rated at 93% of its flow
  after the outage, if that leaves 20% of margin before it.

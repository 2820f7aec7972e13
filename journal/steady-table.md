# The steady table at the target size

## Problem

On 8 cores, the leader of release 0.3 took 1,050 ms for a steady table of a national grid with 12,000 feeders, 600 contingencies and units. [The limit](time-breakdown.md) is counted at 15 ms.
The goal was 200 ms at the median, and the aim 30.

## Method

`kept-tables-benchmark GRID.json --freeze-background` runs `TableCalculator` on the test bed's snapshots, through the encoding and the delta, and prints each phase. Its earlier snapshots had no measured drift,
no frequency and no losses, so it had missed work that a live controller does. The grids are from `ras-grid --case CASE.m --feeders 12000 --contingencies 600 --trippable-units all`:
A is case2869pegase as published, and B is ACTIVSg2000 with `--stressed`.

The development host had a load of 50 to 200, where wall times mean nothing. So I also linked the benchmark with parallel loops that run on one thread, and charge the longest of seven simulated ones.
It showed that a third of the wall time was serial, in twenty pieces of under 10 ms.

## Changes

| step | A: modelled wall, CPU ms | B |
| --- | --- | --- |
| Before the pair filter | 111, 539 | 93, 502 |
| [The pair filter](pair-filter.md) | 94, 425 | 82, 421 |
| Less serial work | 83, 403 | 74, 407 |

## Review of the caches

- The analysis of a topology has only values in MW, and no rating, load or setting. Its key has every input: the topology, the reactances, the participation and the contingencies.
  `KeptPlanTest.NetworkCacheChangesNoTable` compares whole tables through changes of those.
- A background thread never pauses while it computes a value that a table can wait for, since no such value has a parallel loop.
- The cache holds two topologies, each with the rows and columns that have been used: at most 2 x 60 MB each on grid A.

## Tried, with no gain

| idea | result |
| --- | --- |
| mimalloc, huge pages for the heap, or no trimming of it | 1,464, 1,482 and 1,595 ms of CPU against 1,405, in simultaneous single runs on the loaded host, which is within their noise. Only the deallocation after a table was faster with mimalloc: 6 ms for 17. |
| Drop a pair's term as soon as it is needless | See [the pair filter](pair-filter.md#results). |

## What stands in the way

The profile is flat.

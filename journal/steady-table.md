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

The cells are that modelled wall time and the CPU time, in ms, of `--periods 16 --warmup 9`. All builds of a column ran at once, on a host with a load of 45 to 70.
**Only the columns of seed 1 are steady enough for single steps,** to about 8%. In the others, phases that no step had changed differed by up to 50% between builds.

| step | A, seed 1 | B, seed 1 | A, seed 2 | B, seed 2 | A, seed 3 | B, seed 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 17c1c515: before | 215, 677 | 238, 808 | 481, 1,694 | 310, 1,096 | 191, 675 | 284, 1,042 |
| d2f0f437: nested loops share one pool, so that serial phases overlap; the governors are sorted once | 175, 722 | 176, 816 | 336, 1,530 | 210, 1,176 | | |
| c49b7558: a topology's factors, columns and rows outlive the table | 147, 649 | 172, 827 | 300, 1,382 | 192, 1,075 | | |
| c6a09c7f: a tighter bound on the load of sets | 147, 672 | 135, 716 | 279, 1,390 | 169, 915 | | |
| 8e4ed473: sparse solutions of the linear programs | 134, 626 | 128, 680 | 314, 1,555 | 181, 1,004 | | |
| To 18cb7fe7, together: one bound for all searches, relief lists with no lock, frees after the delivery, and a screen by groups of blocks | 107, 523 | 103, 582 | 217, 1,097 | 135, 716 | 117, 604 | 135, 844 |
| 721000c0: [the pair filter](pair-filter.md) | 95, 434 | 85, 449 | 203, 1,014 | 145, 731 | | |
| To b4ee68ac: work on triples and deltas | 98, 436 | 87, 442 | 317, 1,517 | 110, 563 | 112, 521 | 146, 720 |
| Frees, sorts and the check of the sections leave the serial path | 88, 452 | 80, 433 | 266, 1,330 | 117, 628 | 82, 420 | 99, 542 |

The first and the last build verify as many sets with seed 1, and their singles' MW differs by under 0.1%. Seed 2 gives A twice the MW and twice the alarmed pairs, so it also has more work.
The screen of pairs in the AC check now pauses for a table too, which this benchmark cannot show.

[On many machines](target-size-on-many-hosts.md), real processes took 267 and 270 ms at the median before the pair filter, where the model gives 107 and 103.
Their processors differ, and share them with the test bed and the main loop. The same table took 2.5 times as much CPU time here when the host was overloaded, in every phase.

On stressed case9241pegase with 1,000 contingencies, the last three rows take a steady table from 5.0 to 4.3 s of CPU, in one run.

## Review of the caches

- The analysis of a topology has only values in MW, and no rating, load or setting. Its key has every input: the topology, the reactances, the participation and the contingencies.
  `KeptPlanTest.NetworkCacheChangesNoTable` compares whole tables through changes of those.
- A background thread never pauses while it computes a value that a table can wait for, since no such value has a parallel loop.
- The cache holds two topologies, each with the rows and columns that have been used: at most 2 x 60 MB each on grid A.

## Tried, with no gain

| idea | result |
| --- | --- |
| mimalloc, huge pages for the heap, or no trimming of it | 1,464, 1,482 and 1,595 ms of CPU against 1,405, in simultaneous single runs on the loaded host, which is within their noise. Only the deallocation after a table was faster with mimalloc: 6 ms for 17. |
| Check the remaining pairs in the order of their busier member, for the cache | Slower than tiles: 162 and 167 ms of CPU against 147 and 148. Probably the threads then wait for the same relief list. |
| Drop a pair's term as soon as it is needless | See [the pair filter](pair-filter.md#results). |

## What stands in the way

The aim of 30 ms is missed. A table now takes about 400 ms of CPU on a quiet host, which is 57 ms on seven threads, and about 20 ms more is serial.

| phase, ms of CPU | A | B |
| --- | --- | --- |
| The state, the margins and the order of the feeders | 22 | 22 |
| Singles, their units and their trims | 60 | 49 |
| The pair filter | 29 | 29 |
| The 30,000 to 40,000 pairs that it leaves, most of which have a term | 135 | 135 |
| Their linear programs, terms and units, and the bound on their load | 51 | 37 |
| Kept triples, and their balance | 25 | 58 |
| The storm budget, the export and the reports | 47 | 41 |
| Encoding, check and delta | 34 | 35 |

- **A pair with a term is the unit of work.** Each is verified, charged, exported, encoded and compared in every table, at about 9 us in all. 30 ms would need a table that is edited and not built again,
  with a strict bound on how far drift moves each verdict. None is known here, and a quarter to two thirds of the singles change in each table.
- **The serial part alone exceeds the limit.** No piece of it takes over 3 ms.
- Pairs that share a unit or reach the balance list still need the screen: up to 16,000 of grid A after a loss.
- The AC check of grid A takes 13 s of CPU, mostly in Newton's method, and runs with short pauses for eight checks after each change. It pauses for a table, but evicts its data from the caches.

# The frequency loop

## Problem

Only a leader could answer a short shed on a table, and nobody answered a loss that no detector reported. Both ended on the under-frequency stages:
52 of 789 simulated episodes (seeds 990000 to 990023 of the broad and focused mixes). The local default had a make-up of its own, with a
slope rule, but it needed an event, and had rules for each setting that leaves a deficit.

Running that slope rule all the time cures most of those episodes on ideal meters. But it reads a fall of 1 Hz/s in every local swing of 0.2 Hz with a period of
1 s, and a correct shed leaves the frequency at 49.2 Hz, where that slope would trip. A phase jump of 30 degrees reads as 0.83 Hz for 100 ms.

## Decision

Test the level against a bound, and use the slope only for the amount. A swing's slope is unbounded, but its amplitude and the area of its half period are not.
The bound, called the envelope, is the worst trajectory of a correctly shed grid. [The reference](../docs/reference/frequency-loop.md) has the rule.

The shed is spread over all shares, not taken from the next ones in the stack. That needs no agreed state, averages the zones' swings, and still works when the first
zone is dead or cut off. The price is that high-priority zones shed too, at a third of the rate of the lowest.

## Steps

Episodes under 48.8 Hz, of those 789. Each row includes the ones above it.

| change | episodes |
| --- | --- |
| Before | 52 |
| The envelope, with a margin of 0.3 Hz | 30 |
| The envelope comes back down after a recovery | 22 |
| The drop for a shed's delay from 150 to 90 ms, larger repeated sheds, a deeper envelope for combinations, and the taper by priority | 21 |
| A margin of 0.22 Hz on a quiet meter, no headroom at a low frequency, a larger shed after a reported loss, and a higher target | 16 |

The rest are mostly falls of 2 Hz/s or more, which pass the first stage within two scans, and episodes that a restoration cuts short, whose nadir is only predicted.

## Disturbed meters

These runs had noise of up to 0.03 Hz, a swing of 0.2 Hz and two phase jumps of 30 degrees, on grids of 20 and 60 substations. They used the last row of the table
above, and seeds that had been used for tuning. The allowances and two limits of the envelope were changed afterwards, and were not measured again. Nor was the rated grid.

| case | result |
| --- | --- |
| Up to three losses whose entries opened in full, with filters of up to 500 ms | The loop shed in 1 of 500 runs, whose entries alone left the grid heading under the first stage. |
| The largest import, unreported, with filters of up to 100 ms | 29 of 30 runs stayed above the first stage, and 4 passed 51 Hz. |
| The same with filters of 200 or 500 ms, on a slightly earlier version | 5 of 24 stayed above it. The loop and the stages then both shed, and 15 passed 51 Hz. |

## What failed

- **A tighter envelope.** A margin of 0.27 Hz, with the target at 49.5 Hz and a shorter free run after a loss, took the focused mix from 17 episodes to 10, but shed in 5 of 150 noisy runs
  with correct entries, against 1.
- **One limit for every episode.** I assumed that a correct entry keeps 49.0 Hz. Three units that trip together take their governors with them, and reach 48.99 Hz.
- **The latest slope as a limit on the first shed.** It was meant to stop the overshoot that a swing causes. Of 40 noisy runs with an unreported import, 6 went under the stage in place of 4, and 11 still
  passed 51 Hz. Limiting a shed to the largest supply worked, and allowed a generous estimate: 1 and 5.
- **A factor of 1.6 after a reported loss,** for substations that do not respond. Where all did respond, 180 MW opened for 100 and the reclose acted. The allowance is now limited to what the grid absorbs.
- **A steeper taper by priority,** from 1.7 to 0.3, put 5 of 40 runs with dead substations under the stage, against 3 with none. The table has already opened the first shares.
- **Ideal meters.** A constant value is a retransmission, so the last sample can be minutes old. Two bugs came from that, and no noisy run showed either.

## Shedding at the last scan

The loop as described so far shed 143 MW for a loss of 106, and shed for swings of 0.5 Hz. Its constants had been tuned on a few dozen full simulations. A model of the plant alone, with
the product's estimator in every substation, plays 1,000 runs in under a second, and gave the same rates as the simulator. Its traces showed three causes.

1. **Rounding.** A substation's part is about half a feeder, and twenty roundings added up to 15 MW or more. The window between too little and too much is 30 to 45 MW on that grid.
2. **Second sheds** came from two samples, and were multiplied by 2.5. One phase jump after a sufficient shed opened 168 MW more, for a loss of 76.
3. **It shed as soon as the excess was proved,** although most falls leave several more scans. A swing shows itself in those.

Of 480 model runs each, on grids of 20 and 60 substations. Each row includes the ones above it. The first two rows are scaled from 600 runs.

| change | more than lost: ideal meters | more than lost: swing and jumps | above 51 Hz: the same | sheds for a 0.5 Hz swing | under 48.8 Hz: dead substations |
| --- | --- | --- | --- | --- | --- |
| Before | 81 | 256 | 50 | 103 | 58 |
| One order of feeders in each zone | 22 | 248 | 50 | 104 | 57 |
| A second shed needs two falling slopes | 23 | 170 | 5 | 106 | 58 |
| A second shed waits for the last scan | 23 | 136 | 5 | 106 | 58 |
| So does the first, with smaller allowances and a higher target | 6 | 83 | 5 | 8 | 72 |
| The margin on a quiet meter from 0.22 to 0.15 Hz | 3 | 92 | 5 | 10 | 61 |
| The allowance of a second shed is measured | not run | 92 | 5 | not run | 59 |

The last three rows are halved from 960 runs, on other seeds. The smaller margin was the surprise: with the last-scan rule it caused no shed in 3,000 runs with correct entries and swings of 0.2 Hz,
and an unreported second loss went under the first stage in 24% of runs, against 42%. The measured allowance cut the runs with dead substations that shed more than was lost from 28 to 9 of 960.

| what failed | result |
| --- | --- |
| Extrapolating the curvature too | Sheds for a 0.5 Hz swing fell from 13 to 3, but real falls under a swing went below the stage in 68 runs, not 40. |
| That, waiting until the first stage itself, and no margin in the target | Runs with dead substations went under it in 147 cases, not 60. |
| A margin of 0.12 Hz, or half of the integral | 10 and 7 sheds in 3,000 runs with correct entries. |
| No correction for the meter's filter | With filters of up to 500 ms, 157 of 960 runs passed 51 Hz, not 71. |
| A controller's notice of the mean frequency, as a restraint | Not built. It arrives 400 ms late, and the loop must work with no controller. |

A swing that really takes the local frequency to the first stage cannot be told from a deficit there. With a filter of 500 ms the true frequency is under the stage before the meter picks up.

In the full simulator, on 500 new seeds with correct entries, swings of 0.2 Hz and phase jumps, the loop still shed once: 5.6 MW, for a jump at the trough of a swing at 49.2 Hz.

The audit now bounds the loop's MW by the deficit that it infers from the true frequency. It no longer blames a shed for a reclose that follows the return of the lost supply: 48 of 100 `disturbed` seeds
failed that way, and no amount could have avoided it.

## The default's make-up

Its slope rule, its replacement of shares and its exclusions for disarmed supplies, gains and caps are deleted. The loop sheds for those settings too, as the stages would a second later.
The replacement of a failed quota stays, since the frequency does not show a missing relief.

## The reclose

The same swings made the over-frequency reclose undo a line's relief. It now needs a rise of 600 ms that has clearly passed the last peak. Applied at every level, that delayed it
by a scan in a rise of 2.6 Hz/s, which reached 51.51 Hz. So above 51 Hz it acts as before.

## Jammed breakers

With no controller and 60% of the breakers jammed, the largest import took 14 of 100 runs under the first stage. With 30% jammed, none went under 48.92 Hz.

Each substation then replaced those of its loop's trips that were measured closed 100 ms later. That left 9 of the 100, and at 30% it raised the loop's shed from 4,442 to 5,013 MW for no gain,
since the allowance already covers such breakers. It was reverted. The default's failed shares cannot be replaced locally at all: a share takes every feeder of its substation.

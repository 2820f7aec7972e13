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

## The default's make-up

Its slope rule, its replacement of shares and its exclusions for disarmed supplies, gains and caps are deleted. The loop sheds for those settings too, as the stages would a second later.
The replacement of a failed quota stays, since the frequency does not show a missing relief.

## The reclose

The same swings made the over-frequency reclose undo a line's relief. It now needs a rise of 600 ms that has clearly passed the last peak. Applied at every level, that delayed it
by a scan in a rise of 2.6 Hz/s, which reached 51.51 Hz. So above 51 Hz it acts as before.

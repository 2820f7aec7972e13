# When a detector repeats an event

## Problem

No retry fits in the deadline, so an event is repeated blindly: five rounds, from two detectors, on
two planes. The first three must fit in the 20 ms that an 80 ms path leaves. Spreading them outlasts
bursts of loss. Sending the second early limits the cost of one lost copy, which at 1% loss delays
about one event in a hundred, and so sets the p99.

## Options

The chance that all three rounds are lost on one path, computed for 20% loss in a Gilbert model. A
substation has four independent paths.

| rounds, ms | independent | bursts of 2 ms | bursts of 10 ms | cost of one lost copy |
| --- | --- | --- | --- | --- |
| 0, 4, 11 | 0.008 | 0.011 | 0.073 | 4 ms |
| **0, 1, 11** | 0.008 | 0.025 | 0.078 | 1 ms |

Measured with every path at 80 ms, 5% loss and the three largest events 10 ms apart, in alternating runs
of nine events on an idle host:

| rounds, ms | overhead p50, ms | worst, ms |
| --- | --- | --- |
| 0, 4, 11 | 9.98, 9.44, 9.86 | 20.6, 11.2, 26.2 |
| 0, 1, 11 | 9.47, 9.60, 9.54 | 13.7, 10.8, 10.5 |

I expected the first two rounds to share a wake-up, and the median to fall by 2 ms. It did not move
beyond the noise. The two outliers each hit one whole episode, so they look like stalls of the host,
and I do not credit the change with them. The 1 ms round stays for the cost of a lost copy.

Not tried, with the reason:

- **Fewer cross-plane copies.** With one detector down, 4 copies in the slack in place of 6 would raise
  the chance of a miss at 5% loss from 2e-8 to 6e-6 for each substation, to save work that only a
  shared host notices. The emulator sends repeats at its lowest priority instead; see [trip-path.md](trip-path.md).
- **The bitmap in one round, on both planes.** At 2 Mbit/s a bitmap holds a link for 3.7 ms. Two of them
  on each plane would delay the next event's first copy by 7 ms. So the second and third rounds each
  carry it on one plane, and the first round never does.

## Recorded measurements

### Loss envelope

With 80 ms of delay, three copies on each of four paths (two detectors, two planes) fit in the
deadline. A substation misses it only if all twelve are lost. A burst longer than 11 ms takes a path's
three copies together, so the chance rises from `p^12` towards `p^4`.

| loss on each path | mean burst | substation trips | missed the deadline | slowest |
| --- | --- | --- | --- | --- |
| 5% | 100 ms | 863 | 0 | |
| 20% | independent | 774 | 0 | |
| 20% | 10 ms | 776 | 0 | |
| 20% | 100 ms | 776 | 0 | |
| 40% | independent | 775 | 0 | |
| 40% | 10 ms | 862 | 9 | 133 ms |
| 40% | 100 ms | 689 | 10 | 241 ms |
| 60% | independent | 864 | 10 | 121 ms; 4 of the 10 left a target closed, and one episode had mixed versions |

Each row is 10 events on 200 substations, with every path at 80 ms. The loss applies to all traffic,
tables included. An episode whose median trip took over 95 ms is left out as a stall of the host.
Command: `tests/promises/measure_loss_envelope.py DIR`, on a 32-core AMD EPYC virtual machine that
other jobs shared.

No miss in 775 trips bounds the rate only to 0.4%, at 95% confidence, so the envelope for rare misses
is computed. For one miss in 100,000 events with 800 target substations:

| paths that work | independent loss | loss in long bursts |
| --- | --- | --- |
| four | 21% | 1% |
| two: one detector or one plane is lost | 4.8% | 0.01% |
| one | 0.2% | none |

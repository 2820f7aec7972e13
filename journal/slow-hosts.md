# Wrong answers on a slow host

## Problem

[Runs at the target size](time-breakdown.md) on an overloaded host reported repeated trips (P4), trips that the history lacked (P7), and two versions for one loss (P1). Their breaker records were not kept.
One later run of the same scenario kept its records, and reported P1 and P7 again.

The deterministic simulator then played 200 episodes with nodes paused for 20 ms to 3 s, slow disks and killed leaders. Another 500 dropped all that some substations sent to the controllers, and some had paths of up to 300 ms.
Crews closed the feeders 0.5 to 3.5 s after each loss. None violated P1, P4 or P7.

## Causes

| report | cause | evidence |
| --- | --- | --- |
| P4: 152 commands after a close by hand | The test bed. A feeder process that stalls, as on the shared disk, later reads the queued retransmissions. It took their times from the kernel, so they had not expired, but applied them to the present position. | A test that stops the process reproduces it. That the run had this cause is an inference. |
| P7: trips missing 4 s after the last loss | Time. Commits took up to 4.2 s in those runs, and a substation repeats a trip until it is acknowledged. In the later run no controller answered, so the history could not be read. | No acknowledged record was lost in any simulated run. |
| P1, in the later run | The commands of early trips named version 4, and version 5 won. All 344 feeders of version 4 are in version 5's entry. The audit needs the history to see that, and it had none. | The run's tables and breaker records. |
| P1, with two trips at 116 ms | Probably a report that the emulator delivered after the hold. That needs a path of over 80 ms, and is the [known limit](../docs/guarantees.md#one-version-p1). | None: the records are gone. |
| P1, in one CI run of `leader_killed_mid_push` | Probably the same. That host stalled 667 times, for up to 52 ms. | None: the records are gone, and 6 runs with injected stalls passed. |

## What the search found in the scheme

- **An early trip kept the losing version if its substation stalled past the event's life.** The history then had a mix, and `mixed_versions` was raised, for a feeder that both versions select.
- **It also kept it if the winner's storm budget then withheld the feeder** (focused seed 330077). Both versions open that relief for the events that had been heard, with a hold or without one.

  The record was confirmed feeder by feeder, from the final selection. A substation now notes which versions have selected its early trips, and confirms them all if one of those wins.
  Holding every line's relief would also end the second case. It would put the 4% of line events that come just after a change of table at 85 ms, and the first three events of a burst would still not wait.
- **A target that opened unheard, and that a crew closed at once, was replaced:** 6 of the 500 runs, by up to 96% of the entry. The position arrived before the next repeat of the trip's record.
  A substation now repeats that record as soon as the breaker closes. If it stays unheard, and so does the element's return, nothing tells the case from a jammed breaker.
- With paths of 160 to 300 ms, relief exceeded its bound in 2 of the 500 runs, by 1.5 and 9.8 MW. That was not diagnosed.

## A rule that was removed

No detector was granted a lease while one was heard but received no tables, because an event on a roster displaced early targets. That left out a site that no controller hears.
But tables had since come to [ignore such an event](wan-splits.md#what-failed), which ends the displacement for every site. The rule only held events, so it is gone, and a test has the site that it missed.

## Seeds that still fail

These are all the failures of `units` 620000 to 620059 and `focused` 630000 to 630079, on commit ee37e271. Any change of the messages moves a seed. Four of the six still failed on the final code, and are expected failures. Each reading is from the records alone.

| seed | finding | reading |
| --- | --- | --- |
| 620030 | P7: 51 MW stored for 69 MW | Both detectors at one end had restarted 0.3 s before. |
| 620038 | P5: 54 MW of units for 48 MW | Another supply was lost as the unit's breaker opened. The difference is probably the unit's inertial response. |
| 620041 | P8: 48.77 Hz | Eleven losses in 4 s, on two tables. Not diagnosed. |
| 620045 | P7: a loss stored as commanded | Eleven losses in 0.2 s. No trip had commanded that unit. |
| 630011 | P4, P7: one loss stored twice, with the wrong power | Its detectors restarted 13 ms after it with clocks 37 s behind, and the controllers restarted with clocks 37 s ahead. |
| 630057 | P2, P8: two feeders outside the entry, and one at 129 ms | Two losses 53 ms apart, across a change of table, a second after a step of the load. Not diagnosed. |

Another campaign's seed 4300515 had an early trip of 30 MW that its version's entry lacks. An earlier event had two IDs, and the power was just over the table's `max_power_kw`.

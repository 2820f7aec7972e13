# A feeder closes only on proof

## Problem

A restoration could energize a feeder that a crew had opened. Six known issues and one line of the guarantees had the same cause: after a
gap in its observation, a substation guessed who had opened a breaker. It had three guesses, each with a counterexample.

| guess | counterexample |
| --- | --- |
| After a clean stop the journal is complete. | A crew closes and opens the feeder while the process is stopped. |
| After a crash, follow the controllers' ledger. | The ledger comes from a backup or a rollback, or the journal from a read-only disk. |
| Lost GOOSE states are scans if the device's recent rate explains them. | A device with an irregular rate explains any gap, and so does a long outage. |

Commands had a second fault. `failed` meant "nothing after 16 s", while the restoration kept trying for two minutes: one closed 43 breakers
34 s after it was shown as failed. Overlapping restorations were each credited with the same 76 feeders, and none could be cancelled.

## Options for the proof

| option | result |
| --- | --- |
| More rules for the ledger and the journal | Rejected. A stopped process leaves the same files whether or not a crew has operated the breaker. |
| The position's own timestamp | Rejected. Many devices stamp it again at their restart, and few publish it. |
| Observation alone | Safe, but every restart or lost frame during a shed costs one confirmation for each feeder. |
| **Observation, renewed by an unchanged operation counter** | Chosen. The breaker states the fact. |

The counter counts only once it has been seen to advance by one with the trip. Otherwise a constant member, mapped by mistake, would prove
every opening. Without a counter the cost is that of the third option.

**A wrong guess: the counter also proves a trip whose position was never seen.** It does not. If the process crashes between the command
and the open position, or commands a breaker before its first position, the counter is one higher, exactly as after a crew's opening. Those
feeders need a confirmation even with a counter.

**Tolerating a constant step of stNum** would keep devices that share one counter among their control blocks. It was rejected as another
inference. The test equipment did that, against IEC 61850-8-1, and was corrected. Such a device needs an operation counter.

**An old position is no proof either.** A paused process reads its queued frames, and then an order, before any gap is evident. So a close
needs a position from the last 2 s.

The proof also made a journal write before each close unnecessary. It guarded against a second close after a restart, which now needs the counter.

## The confirmation

It must apply to one opening. The ledger's time cannot identify that, since the ledger is what may be old. So the substation gives each unproven
opening an ID and changes it at every interruption or operation. The operator's request carries the ID, and the substation compares it last.
Raising `shed_revision` for each new ID was rejected: one flapping bay would have stopped every restoration of several zones.

## Commands

| option | result |
| --- | --- |
| A later restoration takes over the feeders | Rejected. A repeated request would end the first command with no result, and extend the wait unseen. |
| **A later restoration leaves them out,** and is refused if none is left | Chosen. |
| A final outcome clears the ledger's marks | Rejected. Replicas of the previous release would not, so the states would diverge during an upgrade. |
| **Ownership is derived** from the committed outcome | Chosen. The same log gives the same state, and no order can follow a committed failure. |

A withdrawal can be lost, so it cannot make a cancel true. The expiry of the orders does: a final state waits 2.5 s after the last possible
order, for a follower's lag, the order's life and the breaker command's. The expiry of the restoration is committed too, so it survives a
change of leader. `waiting` and `cancelled` are derived from appended fields, because the previous release cannot print a new state.

A functional test whose event was missing used to go from `failed` to `completed` on a late report. It now stays failed.
Calling it `unconfirmed` was tried, but then a test of dead detectors never fails.

## A cancel that the disks have lost

After every controller was restored from a backup, a restoration that had been cancelled since then closed its feeders.

| option | result |
| --- | --- |
| The restore procedure marks the store | Rejected. A snapshot of the virtual machines is restored without it. |
| The substations remember the cancel | Rejected. One that was cut off never hears it, and is the one whose feeders wait. |
| Stop if the field holds a version that the log lacks | Rejected. A cancel and a crash can fall within one table period. |
| A leader stops what precedes its own start | Safe, but a rolling restart ends the restoration. |
| **Stop if no controller ran for any time** | Chosen. Only then can the log go back. |

The first leader after a cold start notes the number of commands, and the controllers pass the smallest such number on in their reports. No clock is involved.
A follower cannot set it, since it counts as caught up on a commit index that a new leader has not advanced yet.
The cost is that a restoration no longer survives a crash of all controllers; its operator repeats it.

## Steps

A step is sized by the highest recorded load times `3 - 2 * exp(-outage / 4 min)`. The constants are a conservative choice for thermostatic
load, and were not fitted to measurements. Loads in the hour after a reclose are not recorded, or one pickup would be multiplied again by the next.

| simulated 1,000 MW grid, 14 feeders shed, one request | closed | nadir |
| --- | --- | --- |
| No factor, and a feeder that exceeds a step closes alone | 14, in 179 s | 49.12 Hz |
| With the factor, small feeders first | 11, in 99 s; those of 23 to 29 MW are refused | 49.30 Hz |

That is the cost: on a small grid, a feeder of over 2% of the load must be forced. The second row also showed that the large feeders were refused only because
they had waited, so a feeder that needs a step of its own now goes first.

**A swing made the steps too large.** The trend is the median of five slopes of 100 ms, from whichever meters report first, so a swing of 0.2 Hz reads as a
recovery of up to 1 Hz/s. With such a swing, 31 of 36 simulated restorations of 60 s made the frequency loop shed, and 9 went under the first stage.

| option | result |
| --- | --- |
| The mean of the zones, as the centre of inertia | Not built. It cancels the simulator's swing exactly, and a real one only in part. |
| No step while the meters disagree | Not built. An island or one zone's bad meters would stop every restoration. |
| The worse of the trend and a line through the last 5 s | Over a whole period the two err in opposite directions. One run still shed: a real rise was in the window. |
| **That, and no credit for a recovery while the residual exceeds 0.04 Hz** | Chosen. None of the 36 shed. They closed 262 feeders, and 355 with no swing (366 before). |

The check of ratings and reserve keeps the expected load: with the bound, a lost line would hold most restorations for good.

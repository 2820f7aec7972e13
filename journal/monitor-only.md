# The monitor-only switch

## Problem

A pilot must open nothing, and must still show what the scheme would have done. With every contingency in `test` mode, the under-frequency stages still opened 699 MW.
That mode belongs to a table's entries, and the stages, the frequency loop, the over-frequency reclose and the operators' orders use no entry.

## Where the commands stop

| option | result |
| --- | --- |
| A check in each function | Seven places, and the next function would lack it. |
| In the daemon, before the GOOSE publisher | One place, but the state machine would believe that it had commanded. Each would-be trip becomes a breaker failure 100 ms later, the stages rearm, and the leader orders make-ups. The simulator would not test it either. |
| Send the commands with GOOSE's test flag | The safety of the pilot would rest on each relay's setting. |
| **`OutputGate`, which owns the only reference to the command list** | Kept. The banks learn the verdict, and record `TripOutcome::blocked`. |

A blocked trip stays a feeder's last trip for 10 s. Without that, each evaluation of a live event records it again, and the local default and the frequency loop select the same feeder for every further loss.
It is discarded only while no event is live, so a release cannot repeat the event. An order is repeated for longer, so one that was issued before the release is dropped.

## How the position travels

| option | result |
| --- | --- |
| A member of the settings | A rollback of a gain would release the outputs. A restore from backup would too, with nothing to show that the position is old. |
| A message from any controller, in answer to a heartbeat | The fastest, but one controller's key could disable the whole scheme. |
| A file on each substation | No switch: 1,200 edits. It remains as the initial position. |
| **A command of its own, carried with its time in each table's header** | Kept. A majority signs tables, detectors relay them, and they are repaired. The local default carries it too, for when no version is computed. |

A substation keeps the position with the latest time, and states it only once it is on disk. On 61 substations, `rasctl monitor-only off` returned with every confirmation after 2.6 s.

After a restore, the substations hold a later position than the history. Taking one substation's word would let a single stolen key block or release all the others, so the leader needs more than half of them.
A minority stays unconfirmed and alarmed, and setting the switch again resolves it.

## The controller

An event stores whether the scheme was monitor-only at its detection. Such an event enters no target in the shed ledger, is no demand for the replacement loop, gives no allowance for relief, and its targets stay closed in the next snapshot.
The flag is in the record because the release must not start make-ups for an episode that is a few seconds old. A target that is blocked while the switch is off, at a substation that has not heard of the release, is replaced like any other that stays closed.

That flag follows the commit, and the substations follow the next table. A review found two wrong amounts in the seconds between. The snapshot counted a loss's shed by the flag alone, so it now corrects that by the stored outcomes.
And one blocked event ended the make-up of its whole episode; it now removes only its own share. The event's table would be no better a guide than the flag: a substation switches when a table arrives, not when it activates.

Testers then showed that the flag itself must follow the outcomes. See the [bugs](bugs/monitor-only/).

Would-be make-ups are not recorded. They answer breaker failures, and no breaker has been tried.

## What I had missed

The first walk-through showed `4 protected` and a safe import limit beside the banner. That limit counts on the shed, and IEC 104 gave it to the dispatcher as good. It is now unknown while the switch is on,
and a contingency that needs a shed has its `unprotected` point on.

## Limits

A substation that loses its data directory has the provisioned position until it gets a table. If that position is off, and it hears neither a controller nor a detector, its stages can trip.
No design can prevent that without blocking every new node of a live scheme, so `rasctl model provision` writes the present position into the files.

The audit has no rules for a monitor-only run, and reports each blocked target as missed. The deterministic tests judge such runs by the plant's breaker records instead.

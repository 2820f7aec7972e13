# One version for each episode

## Problem

Substations must use the same table for overlapping events with no message between them. The
starting design gave the mechanisms (pin, earliest pin, guard, hold) and a model in which together
they leave no mixed episode. That model has one detector for each event, no loss and no late copy.
This entry is about what it left open. `mechanisms.md` has the measured worth of each mechanism.

## Where an episode ends

| option | outcome |
| --- | --- |
| A fixed window after the last event | Double-counts events 1.5 s apart, whose table has not yet seen the first shed. |
| Each node looks up the pinned table's covered counts | A node without that table cannot group the events, which is exactly when it needs the bitmap's version. |
| A coverage time alone | Covers an event that the leader never heard of. |
| **The detector writes `open_since` into the event** | Chosen. It is the pin's coverage time, moved back if the detector knows of an uncovered event. Grouping is then a function of the records alone. |

## Who decides the hold

The first plan multicast settlements to all substations. The detector already knows the pin, so it
now writes the hold into the event. That saves 1,200 deliveries and signature checks for each
version, and a substation that missed a settlement no longer holds needlessly.

A wrong first guess: guard from the activation time only. A detector that receives the table late
pins the older one until that moment, so the guard must run from the latest receipt. `Settlement`
carries that time.

## Which of A's and B's pins wins

The starting design says the older, since more substations hold it. We built that, and patched it
three times before changing it:

1. A detector paused for 2 s wakes, reads the relay's message before the new table, and pins the
   previous version. Its copy would change the version of an episode that has already tripped.
   Patch: a late detector with an overdue table pins version 0, which loses.
2. A restarted detector fetches two tables and for a moment holds only the older, while the leader
   still counts its acknowledgement from before. Patch: do not pin a table that arrived superseded.
3. The deterministic simulator then found a case with no patch. After a shed and a restoration, one
   detector still lacks the covering table. Its older pin joins the next event to the closed episode,
   and the first event's feeders trip again although its element is back in service.

All three are one fault: the rule lets the less informed detector overrule the better informed one.
Agreement needs only *some* fixed rule, because the two pins differ only when the event is held. So
**the newer pin wins**. Both patches were deleted, version 0 loses with no special case, and the spin
model holds as before. A substation that lacks the newer table trips from the bitmap.

Case 3 remains if both detectors of a site lack the covering table, or one does and the other is
dead. Refusing restoration until that table is settled would close most of it, but one dead detector
anywhere would then keep customers off for up to 10 s more. It is a stated limit.

Receivers also ignore a second copy that comes after the 100 ms deadline.

## Locking the version after the first trip

Considered and rejected. If a substation learns of an earlier event after it has acted, the episode
is mixed either way. Following the canonical version then gives a superset of the right entry, while
locking can leave the grid insecure.

## An element that trips again just after its return

The active table's snapshot has the element out, so its entry is empty, and that is a missed trip.
Carrying the pre-outage entry forward fails, because its feeders were open in that snapshot. The
episode uses the local default instead. The exposure is about 4 s after each return to service.

## Make-up as explicit orders

The starting design sends the excluded feeders to all substations and with later events. A
substation holds only its own zone's section, so it cannot tell how much relief a feeder in another
zone stood for. The leader computes the extra feeders from the same version and orders them by name.
The cost: after a later event of the episode, the shed is short by the excluded feeders until the
next make-up.

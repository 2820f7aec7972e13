# One version for each episode

`rolling-tables.md` replaces the rules for where an episode ends, disputes and corrections.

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

Case 3 remained if both detectors of a site lacked the covering table; see the next two sections.

Receivers also ignore a second copy that comes after the 100 ms deadline.

## A stale detector after a restoration

Both detectors of a site miss every table from before an event until after its restoration. Their
next event joins the restored episode. On real processes that shed 1,120 MW for an entry of 581.

| option | outcome |
| --- | --- |
| Refuse the restoration until every detector holds the covering table | Not built. One dead detector keeps customers off for up to 10 s, and a restarted detector forgets what it acknowledged. |
| A substation leaves out the feeders that it has reclosed | Not built. The others still open the combined entry's extra feeders, so the shed can be twice the entry. |
| Drop covered events from the episode | Not built. If the feeders are still open, the stale table then counts the headroom twice. |
| Always prefer the substation's own newer table | Not built. Every missed push at a site would mix versions. |
| **Each table names the latest restoration, and receivers raise an older pin to it** | Chosen. Feeders reclose at the activation of a table that is computed for them, so that table is the right answer, and no substation recloses without it. |

The price: a substation that has missed the same table as both detectors uses the older version. That
episode is mixed, where before it was uniformly wrong.

The first version let every node correct with whatever it held. It passed 800 seeds, and then failed
about 40 of 42,000, in three ways:

| mistake | effect | fix |
| --- | --- | --- |
| A table that arrived during the hold corrected the record | It reached only some substations before the hold ended. | Use only tables received before the detection. |
| Detectors relayed corrected records | A substation without that table had no bitmap for it either, and was late. | Detectors relay records unchanged. |
| A controller corrected with any committed table | It reported targets from a table that was never delivered. | Use only tables that a substation has reported. A first try, "any table up to the newest reported", still failed in the next run. |

## When a hold may be skipped

An event with no hold is safe only if no earlier event can still arrive with another version. The
settlement proved that for pins, and missed four other ways for an earlier event to choose the version.

| way | fix |
| --- | --- |
| One site knows an event that the leader missed, and reopens its episode. | The detector decides this when the table arrives, and says so in its acknowledgement. A disputed table is never settled. |
| A site is cut off from the controllers for over 10 s, and fetches tables late from other detectors. | A silent detector is passed over only if its partner has acknowledged. |
| A restarted detector has acknowledged the due table, lost it, and fetched the previous one first. | It pins version 0 until a table is due that its earlier run cannot have seen. |
| A detector with no table guesses `open_since`, and joins an episode that the others have closed. | Receivers replace version 0 with the due table. |

For the last, I first used the scheduled coverage time in place of "4 s ago". That is exact only while
the leader takes its snapshot on time, and it takes it again whenever the grid changes. Inference also
saves the local default's larger shed. It has to rank below a detector's real pin: otherwise the
substations that hold the due table would use it, and the rest the partner's older pin.

Holding every event would delete settlements, disputes and the restart rule together. It would also
leave every trip 15 ms of slack, in place of only those near a switch, so it was not built.

## A substation with neither the table nor a bitmap

The detector with the newer pin paused 1 ms after its first copy, and its partner could not compute
that table's bitmap. The first copy now carries the bitmap whenever the pin is not settled, which is
when the pins normally differ. Computing it before every first copy would put the entry rule and a
compression on the critical path of all events.

Falling back to the local default at the deadline was not built. An empty entry sends no bitmap, so
the substation could not tell "nothing to open" from "lost", and would shed for nothing to save one
round trip.

## Locking the version after the first trip

Considered and rejected. If a substation learns of an earlier event after it has acted, the episode
is mixed either way. Following the canonical version then gives a superset of the right entry, while
locking can leave the grid insecure.

## An element that trips again just after its return

The active table's snapshot has the element out, so its entry is empty, and that is a missed trip.
Carrying the pre-outage entry forward fails, because its feeders were open in that snapshot. The
episode used the local default instead, for about 4 s after each return to service. The element now
stays armed; see `outdated-tables.md`.

## Make-up as explicit orders

The starting design sends the excluded feeders to all substations and with later events. A
substation holds only its own zone's section, so it cannot tell how much relief a feeder in another
zone stood for. The leader computes the extra feeders from the same version and orders them by name.
The cost: after a later event of the episode, the shed is short by the excluded feeders until the
next make-up.

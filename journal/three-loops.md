# Three loops in place of the make-up

## Problem

The make-up reconstructed, for up to 90 s, what should still be open. For that it inferred who had closed a feeder, whether a supply was running down, and whether a
restoration had begun. Each inference had counterexamples: 19 known issues, among them 53 MW for an entry of 12, and a second loss that was shed for twice and stored under the first.
It also ignored any overload after a verified entry, and any loss that no detector had reported.

## Decision

**Beyond one replacement of commands that have failed, load is shed only against harm that is measured now.** The substations have the
[frequency loop](frequency-loop.md). The leader has two loops, which [internals.md](../docs/internals.md#replacement-and-relief) describes. Each order is a record of its own, and its trips name no event.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What has an opened feeder removed? | Its table load, for good. That is scaled down only as far as the closed feeders show that the load has fallen. | *Its last reading:* a dip of 8% at the trip was made up. *The table load alone,* my first version: after a real fall of 8% the entry is short by as much, which breaks P5. Three of 1,465 secure episodes then went under 48.8 Hz. |
| Is a closed target at a substation that is heard a failure? | Yes, unless a confirmed trip contradicts the stored entry. | *Only a reported failure counts:* a substation that misses the event reports nothing, and P5 would then rest on the frequency. *Always:* with two events missing from the history, 25 MW were shed for nothing. |
| What bounds relief? | For each table in use at a recent loss: its entry for all the losses since its snapshot, plus 5%, less what has opened since. The largest remainder applies. | *An allowance for each episode* needs an event, and a rule that charges each order to one episode. |
| Which flows? | Measured ones, by the end that reads less. | *A power flow on the snapshot* takes a silent area's targets as closed, which is the same load that the bound leaves free. |
| When has a flow settled? | When two scans bound it, allowing for four more times their difference. | *A fixed wait* was 400 ms, too short for a filter of 0.6 s, and 1.6 s for an overload. *Acting on each rising bound* replaced a dead site in two rounded parts: 31 MW for 27. |
| How does the operator shed a proposal? | As a manual shed with `is_relief`. | A plain one refuses feeders that are not next in priority, and replaces a failed one by a feeder that relieves nothing. |

## What went wrong on the way

- **An old event came back to life.** When its element tripped again unreported, the event looked as if it had never returned, and its table of 10 s earlier gave 14 MW of allowance. A point now keeps the time at which it last
  carried power. The time of its opening would not do, since a breaker test renews that.
- **A restart gave the allowance back.** A new controller had never seen the feeders that a crew had closed again. The stored trips now count too.
- **A new leader was too late** for a cut-off zone, because it began to compare scans only after its election. Followers now measure too.
- **An old bug had passed its test by timing.** The allowance for an unseen reclose began only once its substation counted as silent, 600 ms after its last report. The faster verdict exposed that.
- **One fresh failure revived the expired ones** of the same episode. Load that was not replaced within 3 s is now never replaced.

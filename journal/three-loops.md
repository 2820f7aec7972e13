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
- **A partition held an order for a second,** and it arrived after its overload had ended. An order is now repeated only while its cause stands.

## Outcome

New scenarios of the `broad` and `focused` mixes, 87 of each from seed 7310000, with `dispatched_pickup = false` and nothing excused. The new build has all three loops and the detectors' steps.
1,000 scenarios were planned, and the host had no time for the rest.

| 2,845 episodes | release 0.2 | three loops |
| --- | --- | --- |
| Under the first stage | 173 | 61 (35%) |
| Overloaded | 95 | 78 |
| Over the upper limit | 0 | 0 |
| MW shed in the episodes that release 0.2 kept secure | 369,164 | 367,196 |
| MW of make-up; relief; frequency loop; stages | 8,446; 0; 0; 20,365 | 5,784; 1,499; 19,188; 6,913 |
| Runs with a violation, each by its own audit | 3 | 4 |

Two of the four were late orders, which are the last item above. One used two versions for an event, and in one the frequency loop's shed needed a reclose.
The leader's two loops alone, on 100 tuning scenarios, took the overloaded episodes from 55 to 44, and left 100 under the first stage, as before.

**The episodes that became insecure.** Of 2,559 that release 0.2 kept secure, 13 were not, and 127 fewer were insecure in all. The runs diverge after their first difference, so a pair is
not always the same case. Those that I traced, with the ones from the tuning seeds, have four causes:

| cause | example | verdict |
| --- | --- | --- |
| Load had closed unseen by the table, and release 0.2 exceeded the entry for it | 102% with an entry of 12 MW, which 24 MW had cured; 103% with an empty entry | The bound's price. Both are alarmed, with a proposal. |
| Withheld relief waits for the frequency, while further events use the surplus | 117% after 12 events | As before, but relief now waits 400 ms after each event. |
| A fall of the load by 8% left a supply's entry short | 48.60 to 48.75 Hz, and the only short sheds | Fixed; see the first row above. |
| The grid was in another state before the loss | A loss at 48.9 Hz, with its targets paused | No rule of these loops differs. |

## Rules and lines

Conditions are the occurrences of `if`, `&&`, `||` and `?`.

| | release 0.2 | with the estimator | now |
| --- | --- | --- | --- |
| `backup_shed`: lines; conditions | 2,412; 378 | 1,374; 200 | 1,701; 242 |
| Of those, the relief loop and its proposal | 0 | 0 | 343; 58 |
| `estimation`: lines; conditions | 0 | 2,118; 308 | 2,095; 281 |

**The shed logic has 29% fewer lines and a third fewer conditions than in release 0.2, but the controller as a whole has not shrunk.** About 750 lines of `estimation`, with 114 conditions, serve the loops first: the area balance,
the flows and the state of a command. With them the totals equal those of release 0.2. I had expected the deletions to pay for the relief loop, and they did not: the directory grew from the middle column.

Fourteen inferences are gone: four of a run-down (its detection, its remaining output, its uncovered targets and its headroom), three causes of a close, three ends by a restoration, the allowance for reclosed load, and three waits
(after a reclose, after an overtaking event, and for settled flows). Six rules are new: the 3 s limit, the agreement of scans, the contradicted entry, the share of the load, the bound on relief, and the proposal.

## Silent targets and the bound of relief

Relief first counted a silent target as shed only once its area's balance showed that. The balance needs settled scans, and relief does not wait for them. With a zone cut off from the controllers
10 ms after an import and a double circuit were lost, 36 of 40 simulated runs shed beyond the bound, such as 282 MW for an entry of 231. The same losses with no partition got 11 MW of relief.

The bound is an upper one, so a target now counts unless it is shown to be closed. None of the 40 exceeds it. The cost is that 38 of them keep an overload, with its alarm and a proposal, against 10.
Those overloads are beyond the entry, and also remain with no partition.

A second check in the audit, of all sheds of an outage against the sum of its episodes' entries, was built and removed. Two circuits that trip seconds apart have small entries each, and a large combined one,
which is what P5 promises. With that added, the check repeated `P5 relief bound`.

## Relief beside the frequency loop

With no detector, a unit and two lines give a deficit and an overload together. Relief counted the deficit as room for its shed, and the frequency loop shed for the same deficit
within 120 ms before or after it: 182 MW for a loss of 106.

| option | result |
| --- | --- |
| A substation refuses relief after its loop has shed, as it does a replacement | Not built. It misses relief that comes first, and the refused feeders count as used. |
| No relief while the frequency falls | Not built. Relief often ends the fall, and then the loop sheds nothing. |
| **Relief counts on no deficit, keeps its 10% margin also within the entry's budget, and counts the loop's and the stages' latest trips** | Of 80 such runs, 3 needed the reclose before and none after. The peak fell from 51.50 to 51.23 Hz, and 8 ended overloaded in both. |

The three parts were not measured separately.

## One opening is one loss

The bound of relief took each element that is measured open for an unreported loss, unless an unreturned event named it. Two cases counted one opening again: a commanded unit whose plant cannot send
(22 MW of relief in place of 3), and a returned supply whose silent substation had last shown it open. An opening is now a further loss only if the element has carried power since the last one that is known.

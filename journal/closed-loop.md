# One closed loop behind every shed

## Problem

The make-up replaced named feeders. A later event re-evaluated the whole entry, so a replaced target had to be revoked, and
the revocation raced the event. That took exclusions on two routes, held targets, withdrawn orders and commands, and presumed
feeders ([makeup-evidence.md](makeup-evidence.md)). It still did nothing for a fall of the load, for targets that were open already,
for a manual shed, or during a storm. Measured on the release:

| case | result |
| --- | --- |
| A restoration on slow disks, then the same loss | 154 MW for an entry of about 525; 48.54 Hz |
| A zone that the controllers do not hear, then one of its lines | Nothing shed; 115% |
| The quorum returns as the first under-frequency stage trips | 454 MW of make-up on top of 853 MW |
| A manual shed with jammed breakers | Reported as done |

## Options

| option | verdict |
| --- | --- |
| Keep exclusions, and add a rule for each cause | Not built: it is how the rules above arose. |
| Regulate the frequency | Not built: it says nothing for a line outage. |
| One account for a whole storm | Not built: an early surplus would hide a later shortfall, and 3% of a storm is a whole entry. |
| **One account for each episode and manual shed** | Chosen. |

The account is an upper bound on what has been shed, so its shortfall is evidence. The infeed now gives a share of each silent
feeder's load and names no feeder, which removes the presumed ones. An event opens only what it adds, so nothing is revoked.
The price: with no leader a missed target stays missed, and a jammed breaker that opens after its replacement adds to the shed.

| case, in virtual time | result |
| --- | --- |
| Slow disks | 524 of 522 MW; 49.23 Hz. The cure is in the tables, and no make-up is needed. |
| Unheard zone | 60 MW; 99.0%. The tables arm silent feeders as a last resort. |
| The quorum returns | No make-up. The stage alone adds 900 MW to 5,062, for an entry of 5,520. |

## Size

I expected the loop to be smaller than the code that it replaces. It is not. The make-up's own files had 1,247 lines, and about
210 more were in the field nodes, messages and tracker. Those 210 are gone, with one message type and a hold on the trip path. The loop's files have
about 1,690. They also serve manual sheds, load steps, caps, the frequency bound, withheld relief, and what tables must know of sheds in progress.

## Withheld relief

A table promises its whole surplus to new events, and cannot know of relief that is shed after its snapshot.

| option | verdict |
| --- | --- |
| Shed what the measured frequency allows | Not built: the next event could spend the same surplus. |
| Shed only in a pause, and keep half of the surplus free | Not built: by estimate, 8% of the surplus is then usable at the settled frequency, and a large event still breaks the limit. |
| **The next table sets the amount aside, and the loop spends only what no table has promised** | Chosen. |

On 60 substations, with all armed lines lost 30 ms apart, the entry was 144 MW and 426 MW were withheld. The loop shed 404 MW in 58 s, and the loading
fell from 128 to 98.4%. That first version held 51.40 to 51.46 Hz for 45 s, so relief now leaves a tenth of the band free.

## Mistakes

The first version passed all of its make-up tests but two, and then had 45 needless make-ups in 982 random episodes. After the fixes below, 974 episodes on
new seeds had none among their 86 make-ups.

| symptom | cause |
| --- | --- |
| One more feeder after a complete shed | Withheld relief started a plan, which then made up for drift. |
| Open feeders were replaced | An earlier, restored episode claimed them. Ending the claim at the reclose was not enough: a restarted controller has seen none. |
| A make-up after the element had returned | The demand ended only when all had, and began again when one tripped again. |
| Single events withheld at 50.00 Hz | An ended episode kept its reserve: 25 MW of budget where 73 were free. |
| Relief at 99.5% | It now starts above the rating. Stopping there too left 100.05% after drift, so it continues to 99%. |
| +11% beside an under-frequency stage | Counting open feeders misses a stage whose timer runs. Counting a stage that has picked up missed one about to. The prediction then failed on a resumed leader, whose rate was from before its pause (-0.04 for 0.17 Hz/s), or which had no frequency yet and took it as nominal. |
| A feeder opened twice for one order | A replay reached a substation that had restarted, after a reclose by hand. It now refuses orders from before its start. |
| No make-up at all below the stage | The loop waited for relays that never acted. It now waits 0.9 s. |

A late make-up can still be followed by the stage. One that acted at 48.83 Hz slowed the fall, the frequency crept to 48.794 Hz, and the stage
took the total to +8%. Withholding such orders would give up the stages that they do avert.

For a line, the loop still completes the committed MW with load that relieves no branch, if no other is left. That follows the 5% promise,
and is of no use to the grid.

## What the black-box audit found

The first sweep, of 14,400 seeds, had 202 episodes that a make-up took over the bound of P5, and 77 needless make-ups. Some were faults of the audit
([audit.md](audit.md)). These were the loop's:

| symptom | broken invariant | change |
| --- | --- | --- |
| An order that a partition delayed by 0.75 s opened 42 MW after 232 MW of under-frequency trips | A plan holds only for the stages that it counted | The order names the next stage, and the substation refuses it below that frequency. |
| A stage opened a feeder, a later event selected it, and neither account counted it | Each opening counts once | Openings on no command form one pool, from which the episodes draw, oldest first. |
| Withheld relief took the next table's targets, which were then replaced: 51.58 Hz | An entry is a union | An episode's surplus joins the pool. So does what an older version shed for a carried event beyond the new entry. |
| A shed and a reclose by hand fell into one gap of the telemetry, and the whole entry was shed again | A position is evidence only with the rest of the state | After a gap, the targets count as shed for one telemetry period. |
| 46 of 153 missing MW were ordered at 48.7 Hz, with `relief_withheld` raised | The bound is the predicted frequency | The make-up may use the measured deficit. A table still may not. |
| A restoration was accepted 10 ms after a loss. It ended the make-up and reclosed the new targets | An operator restores only what they can have seen | It applies to no loss of the last 0.5 s. A request that a paused controller reads is dated from the start of the pause. |
| Feeders reclosed at 48.1 Hz | | A reclose needs a frequency above the first stage. |
| With the scheme 1 h ahead of the meters, the tables ended up arming nothing: 47.95 Hz | Times are compared on one clock | The substation translates the meters' times. |
| A restarted controller's time jumped forward, and it replaced 90 MW of targets that had just opened | Times are compared on one clock | The times of switchings move with the jump. |
| A line was armed for 60 MW and carried 86, after a reclose by hand in a silent zone | Tables arm the measured grid | Each silent zone's open feeders count as closed if that fits the measured flows better. |

A later sweep of 14,400 new seeds, under a stricter audit, still had 35 violations of the loop's rules. In those that I traced, the make-up mostly followed an
undetected loss, mixed versions, or a reclose by hand inside a zone that was cut off. They are open.

Options for the stages:

| option | verdict |
| --- | --- |
| Predict them in the controller | Built first. It loses whenever the order or the measurement is late. |
| No make-up below the first stage | Not built: a deficit larger than one stage would always reach the next. |
| **The substation decides** | Chosen. The frequency is the same everywhere, so it needs no message. The price: a refused order counts as shed until it expires, and its feeders are reported `unreachable`. |

What failed:

- I scaled a target's last measurement by a load step that other feeders showed to be earlier than its trip. That cured 2 of 8 cases, for 25 lines, and was
  removed. In the others no feeder was scanned between the step and the trip, and a step just after the trip gives the same telemetry.
- The substation at first remembered only the lowest frequency of the last 3 s. An order that was lengthened for a slow commit outlived that, and opened 24 MW.
- Relief after four or more events at first ran on flows from both sides of a switching. It shed 3 and 11 MW for nothing in 2 of 10 cascades, so it waits for steady flows.
- Relieving every measured overload without limit was proposed, and not built: it breaks P5.

The cascade that shed 316 MW for 292 had no fault of the loop, to judge by a new one with 283 for 262. At the handover, the new version trimmed each carried line's entry
with other feeders, and those opened too. The top-up is now limited by load ([rolling-tables.md](rolling-tables.md)).

Rules removed: the controller's prediction of the stages with its stale-rate case and two state variables, the claims between episodes on openings that nobody commanded,
the extension of a demand by each of its orders, and the substitute for a measurement that arrives after its confirmation. That is about 90 lines.
The rules in the table added more: the loop has 1,900 lines, against 1,460 in the release. The infeed meter is 470 of them. Without it, a zone that is cut off
would get no make-up.

## A command's result

The leader commits the outcome, so every controller gives the same one after any restart. Deriving it on each read was rejected: positions are
overwritten by the next switching. Only the manual shed's request waits for it, because a restoration takes up to 16 s and clients time out at 15 s.
There is no cancellation: the order leaves within one commit, sooner than a second click.

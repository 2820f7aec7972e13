# Evidence for a make-up

Exclusions, withdrawals, presumed feeders and the waits for the infeed have since been replaced by [one closed loop](closed-loop.md).

## Problem

A silent substation looks the same whether it is dead and shed nothing, or has only lost its uplink
and shed everything. Replacing its targets in the second case sheds twice; not replacing them in the
first leaves the grid insecure.

## Options

| option | problem |
| --- | --- |
| Replace whatever is unconfirmed at the expiry | A one-way partition of 20% of the targets would shed 120%. |
| System frequency | It says nothing for a line outage, and nothing about where the load is. |
| The infeed of each zone | Silence does not follow zone borders, and one substation's 10 MW is lost in a zone's drift. |
| **The infeed of the smallest area whose border is measured** | Chosen. |

The area starts at a silent target's substation, and grows across every branch whose far end has no
measurement from after the event. So a lost datagram or a screened value needs no special case: it
makes the area larger and the result less certain.

## Generator pick-up decides the result

After the loss of a generator, the units inside the area pick up their share, which lowers the
infeed exactly as a shed would. Their share is estimated as the median pick-up per unit of
participation among the measured units.

Its worth was measured by accident. In the unit test, a silent zone has 449.0 MW of targets:

| case | estimate of the shed |
| --- | --- |
| All shed, pick-up estimated (50 MW) | 449.1 MW |
| Nothing shed, pick-up taken as 0 | 233 MW |

The second row was a bug. A large loss moves every generator by more than the spike screen allows,
so for 400 ms none has a believed value, and the median of no values was 0. Only 17 of 44 targets
were replaced. A median of nothing is now NaN, and NaN proves nothing.

## Partial results wait

Just after the expiry many healthy points are still unmeasured. In the same test, one evaluation
grew the area from 502 to 3,091 MW of load, and its uncertainty from 7 to 25 MW. An order also
disturbs the flows, so the next balance has to wait until its feeders are confirmed open or it has
expired. "Nothing was shed" is therefore accepted
at once, and "part was shed" only after 700 ms.

## Excluded is not the same as unusable

The replacements for a partitioned zone would be the next feeders of the same zone. Excluding every
silent feeder fixes that, but exclusions are permanent within an episode: if a later event selects
one and it opens, it would be counted as missing. Silent feeders outside the entry are passed over
in the calculation, and not committed.

## Matching the MW is not enough

With all seven targets of a line outage dead, the make-up shed 67.7 MW for an entry of 66.5 MW and
left a branch at 100.5%, without an alarm. The useful feeders were the dead ones. Shedding more
would break the 5% bound, so the make-up now carries the verdict of a power flow, and an
insufficient one raises `shed_incomplete`.

## A partial result names the wrong feeders

When an area has shed in part, the infeed gives the missing MW but not the feeders, so some of its
targets are excluded to stand for that amount. The deterministic simulator found the consequence
once in 11,000 episodes: the partition healed, telemetry showed the targets that had really stayed
closed, and the same load was replaced again, 375 MW for an entry of 288 MW. Those exclusions are
now marked as presumed. Later calculations count them as shed until they are seen closed, and count
any excluded feeder as shed once it is seen open.

That went too far when the second result also came from the infeed. An area's balance credits its whole
shed to the targets that are still unresolved, so it has already taken the presumed ones as closed.
Counting them as shed spent their replacements twice: broad seed 30203104 stopped at 27 of 45 MW, and
20082450 ordered two feeders in its second round where it needed four. A result now names its area, and
the presumed feeders in it count as missing. Counting all presumed feeders as missing after any infeed
result was rejected: an area can split as samples arrive, and its other part may have shed.

## Three wrong answers in a million episodes

| symptom | cause | fix |
| --- | --- | --- |
| 379 MW for 231 MW | The readings were each recent enough, but from different instants: one substation's from 298 ms ago, before three elements returned, and the others' from after. The balance of such a mixture means nothing. | Only flows measured after the latest switching of any point count. |
| 107 MW for 132 MW | The substation refused a second make-up. It took "the event is covered on my disk" to mean "I may have reclosed", but its own `breaker_failed` records had caused that write. A table covers an event after 600 ms, and a make-up can come for 8 s. | Only a close order or a restart ends make-up at a substation. |
| 99 MW for 77 MW | The make-up was right. A restarted substation held the exclusion, but had never heard its event, so it did not see that the next event was in the same episode. | An order's event enters the substation's log. |

The first fix leaves a race: a flow from after the switching can arrive up to 75 ms before the
position does. So a verdict must also be reached at two checks 100 ms apart. That delays a make-up
from the infeed by 100 ms. The wait for a partial result was shortened by as much, since its second
check is what counts.

## A target and its replacement

| case | option | result |
| --- | --- | --- |
| `breaker_failed` from a slow station LAN | Believe it after 1 s without a measurement. | Removed. A stall of over 1 s would replace open feeders. Without a position, the infeed decides. |
| The target opens while the order is being committed | Only hold the order back. | Not enough: the replacements are then reported `unreachable` at the expiry. |
| | **Hold it back at once, and commit a withdrawal.** | Chosen. A withdrawal is an exclusion, so substations also refuse a follower's copy. |
| A substation returns and hears the next event before its exclusion | Never open the targets of an expired event. | Not built. With no leader the shed would stay short, which is the worse error. |
| | Hold those targets for 200 ms. | Not kept: it breaks the next event's 100 ms. |
| | Hold them until 85 ms. | 2 excesses in 78,498 episodes with the checker's allowance for this case removed. In both, the notice itself came over 200 ms late. |
| | Hold until 350 ms if the notice is late. | Wrong. In 28 of 3,000 runs of the focused mix it kept needed load connected for over 300 ms; the one that was replayed had no make-up at all. |
| | **Hold until 85 ms, or for 60 ms after a late notice, and repeat exclusions every 50 ms.** | Chosen. |

What remains is a substation that hears a detector and no controller. It cannot know, and it sheds.

## A restoration cancelled the make-up

Arming a restoration beforehand let the controllers accept one 1 s after an event, where they had
waited at least 2 s for a covering version. An accepted restoration ends the make-up, but the feeders
close up to 3.4 s later. Five seeds with jammed breakers left the shed short. The likely
reason is that lost telemetry delayed the evidence beyond 1 s; they pass with the change. A restoration now waits up to 3 s for unresolved targets.

## Load steps

Once the simulator stepped the load, two seeds replaced targets that had opened. A baseline's points
are up to 1.5 s old, so the ties were from after the step and the feeders from before it, and the
median drift then explained the shed away. Any step since 1.5 s before the baseline now adds to the
uncertainty in full.

The first unit test for this passed without the fix. Searching for a substation where it failed showed
a second fault, which the fix did not cure: the suspects' load was still the baseline's, so after a
fall of 8% a complete shed looked like 92% of one. It is now scaled by the drift.

One more seed shed twice its entry. Controllers came back from an outage without the latest episode,
repeated the close orders of a table that was 14 s old, then learned of the events, and made up for
the feeders that they had closed themselves. Close orders now end 2 s after their table's activation.

## A proof that outlived its area

The ties can show a load step before the feeders do, so a shed that the infeed has proven stands until
the next switching. The first version kept that proof under the list of suspects. In the first 200 ms
of measurement, however, the area still spans most of the grid, and its 380 to 410 MW of unexplained
shed came from other feeders. The suspects kept that credit and got no make-up. A million simulated
episodes missed it, since no rule checks make-up for unreachable targets; two cluster scenarios failed.

The proof is now kept under the area's unmeasured feeders. On 60 substations:

| scenario | make-up before, 4 runs | after, 8 runs |
| --- | --- | --- |
| `faults/zone_partitioned` | 3.3 to 3.6 s, once the partition had healed | 0.9 s |
| `makeup/unreachable_targets` | none in two runs | 0.7 s |

## A target and its replacement, again

**A failed breaker's command was still being repeated** for up to 300 ms after the measurement that
allowed its replacement. The obvious cure was built first: believe only a measurement from after the
expiry. On 200 substations, three seeds each:

| jammed | evidence | median make-up | nadir |
| --- | --- | --- | --- |
| 10% | 100 ms after the command | 510 to 556 ms | 49.19 to 49.23 Hz |
| 10% | after the expiry | 706 to 829 ms | 49.19 to 49.24 Hz |
| 30% | 100 ms after the command | 512 to 524 ms | 49.20 to 49.22 Hz |
| 30% | after the expiry | 716 to 988 ms | 49.13 to 49.17 Hz |

I had expected 100 ms. It was dropped. Instead the substation withdraws the command on the measurement
that the controller will use, which passes through it first. That costs no time. Its price is a station
LAN that carries measurements and loses commands for 100 to 400 ms while there is no leader. Commands of
the local default have no make-up, so they are not withdrawn.

**A substation that hears a detector and no controller** can be told by the detector.

| option | problem |
| --- | --- |
| One bit, "there was a make-up" | Overdue targets that were not replaced would stay closed too. |
| The detector repeats each order | 80 substations are 13 ms of its link, ahead of the event's repeats. |
| A separate multicast | One more signature check at every substation, inside the deadline. |
| **A bitmap in the notice** | Chosen. One byte when there is none. |

It names its own event, since a detector that has missed a restoration joins two episodes. Both cures
have unit tests. Their effect on the simulator's rate, 2 in 78,498 episodes, was not measured.

## Jammed breakers starved the infeed

With a partition, jammed breakers and a lost leader, the partitioned targets got no make-up: 1,656 of
1,788 MW. The first diagnosis was an uncertainty that grows with time. A trace showed a clear verdict at
the first check, and then no evaluation at all.

| cause | change | effect |
| --- | --- | --- |
| An order with one jammed feeder counted as moving until its expiry. The ledger then recorded the jammed targets as closed, which counted as a reclose. | A measured failure completes an order. A target of the episode is no reclose. | 1,786 of 1,788 MW. With skewed telemetry at rated size, still 2,346 of 2,673 MW and 48.78 Hz. |
| The order for the jammed breakers voided the flows between a verdict's two checks. | It waits for that check. | 2,669 of 2,674 MW, 49.15 Hz. |
| With one sample a second, each small order voided the flows of the other areas. | Only a small *verdict* waits. | No gain in four pairs of runs; dropped. |
| | Any failures wait 1.2 s, once, if they are under half the suspects. | Complete after 1.7 s, not 4.0 s. But it delayed a zone that had shed half. |
| | **The same under a third.** | 1.7 s, in one run. |

Still slow: jammed breakers, a partition, skew and 80 ms paths with a *living* leader, whose first order
leaves before the silence is known. With the limit at a half, one of three seeds on 200 substations had
1,696 of 1,806 MW, with `shed_incomplete`. Keeping the readings of areas that an order hardly affects
would cure it, and needs a bound on the loop flows.

## Two more excesses

- After a partition in which under-frequency stages had shed 1,139 MW for an entry of 1,100 MW, the make-up
  added 418 MW. Those feeders now count, from telemetry, because their confirmations come up to 2 s
  later: 1,225 MW in all. Crediting them always would use up the budget of a line outage, so a power flow
  decides.
- "No shed" was any result within the uncertainty, which a load step widens to a third of the suspects.
  One seed replaced ten targets, some of which had opened. The step's share now only lowers the amount.

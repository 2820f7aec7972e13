# Evidence for a make-up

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

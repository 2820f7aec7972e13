# A local default that fits the loss

## The problem

The first default was an arming table that had to hold from 70 to 110% of load. A feeder's load is 57%
higher at the one end than at the other, and an import is the same at both. So a list of feeders that
covers a loss at light load sheds far too much at peak load. It also had to know every earlier shed,
which travelled as up to six "standing contingencies" in each table and event.

## Options

All rows are from the Python oracle on the generated rated grid, seed 1. The cases are the 48 losses of
supply, and the three largest together (6,115 MW). Each cell has the lowest and the highest frequency
in Hz, and the MW shed for the triple. The limits are 48.8 and 51.5 Hz.

| rule | 70% load | 100% | 110% |
| --- | --- | --- | --- |
| The arming table of the first release | 49.28, 50.00, 5,700 | 49.29, 53.16, 8,143 | 49.02, 54.35, 8,957 |
| Shares; each event starts at the top of the stack | 44.93, 50.00, 2,779 | 45.10, 50.00, 2,802 | 43.59, 50.00, 2,754 |
| Shares of the summed loss, rounded down | 47.28, 50.00, 4,407 | 47.57, 50.00, 4,391 | 46.64, 50.00, 4,269 |
| The same, rounded up | 49.28, 50.00, 5,720 | 49.36, 50.92, 6,718 | 49.44, 51.17, 6,915 |
| The same, rounded to the nearest feeder | 49.28, 50.00, 5,717 | 49.22, 50.00, 5,597 | 49.20, 50.00, 5,614 |
| **The same, with a rounding threshold for each substation** | 49.15, 50.00, 5,614 | 49.22, 50.00, 5,594 | 49.15, 50.00, 5,589 |

Rounding to the nearest feeder is as good on this grid, which has five feeders to a substation. It was
rejected by argument: a share is 62 to 98% of a substation's load, so a substation with one feeder
would always open it, and an operator's import has one feeder for each bus.

With no reported power, each substation estimates it from its own load level. That gave the same figures,
but the model flatters it: here every feeder follows the total load exactly.

Without quotas, 40 of the 48 losses overload a branch at 100 and at 110%.

## Quotas

A linear program of their own was considered, and not built. Calling the live calculation at five load
levels gives the quotas its margins, least relief, caps and gains for nothing, and flows are linear, so
interpolated amounts are secure too. The expected price was a second rounding up, of perhaps 50%. At
nominal load the lines' total is 7% above a live table's (12,068 against 11,232 MW).

A quota is indexed by the lost MW, because that is what loads the parallel circuit. Where the element's
power says little about the load, as for an import, the quota is the largest of the five.

## Storms

Substations hear events in different orders, so each would admit its own event to a shared budget. Two
choices make the bound hold regardless. Every event is charged, whether or not its quotas applied, so the
charge depends only on which events were heard. And an allowance leaves room for the two largest reliefs
that may be in flight. The price is on the public cases, whose largest reliefs are a third of the budget
each: after one of those, the next event gets no quota until the frequency has recovered. Admitting the
first three events always was rejected, since five can then be admitted.

## Earlier sheds

| option | fault |
| --- | --- |
| Forget a loss after some seconds. | The next loss falls on the substations that are open already: the second row above. |
| Keep the summed loss, and compare it with the feeders that are open. | After a reclose by hand, the old loss is shed again. |
| Shed only each event's own interval of the stack, and never forget. | The amount is right in both cases. But a substation that once missed an event disagrees for ever. |
| **The same, and each live table resets the sum from the measured breaker positions.** | Substations disagree only over events that they missed while they had no table. |

## Partly degraded grids

With no credit, a live table and the default together reach 53.18 Hz for the triple when zones 0 to 7
are degraded, and 52.36 Hz with a random 30%. The first release credited a combination with the union of
its singles. For stacked shares that is the second row above, half of the real shed. A share opens each
feeder at a known summed loss, so the feeder now stands at that depth of the live balance list.

Crediting silent substations was planned and dropped. One that hears events also gets its tables from the
detectors, so it is not degraded, and a dead one sheds nothing. It is armed only where nothing else helps.

## A wrong guess

The two implementations of the rule first differed for two contingencies, at exactly nominal load. That
load is one of the five levels, and a position that was rounded down fell on either side of it for 1 kW.
The position is now rounded to the nearest.

The guess about silent substations was wrong too. The simulator healed a partition 75 ms before five
losses: half of a small grid was still degraded, the table had shed for all of it, and the frequency
reached 56.3 Hz. Crediting silent substations would have left every dead zone's share unshed. The
substation now reads from the event's bitmap whether the table counts on it. With 30% of a 96-substation
grid returning 10 ms before the largest loss, that took the shed from 1,628 to 1,286 MW. It does not mend
the run that showed the fault, in which the detectors were degraded too and named no version.

## Missed events

The simulator also restarted half of the substations between losses while no controller could commit a
table. They counted from 0 and the others did not, and one loss was shed to 52.07 Hz and the next to
48.69 Hz. A degraded substation now stores the sum, which mends a restart with an intact disk, but not a
missed event.

The directed case: no controllers, 320 MW lost and reclosed by hand, half of a 1,000 MW grid restarted with
empty disks, and then 214 MW lost.

| option | result |
| --- | --- |
| The stored sum alone | 384 MW shed, 53.68 Hz. |
| Forget the sum once the frequency is nominal. | Not built. The frequency also recovers with the feeders still open, and the next loss would fall on them. |
| The event lists every loss since the last table. | Built, and still 53.68 Hz: the reporting detectors had restarted with their substations. A sum in the event has the same fault. An old event in a notice can also look live on a slow clock. |
| **A substation's table request states how many events it has counted, and any detector that knows more sends them.** | 50.00 Hz. It is off the trip path, and the answer cannot trip anything. |

Two smaller faults had the same effect. An event that arrived after it had expired was never counted. And
after a restart, an expired table from a detector replaced the stored sum with its older one. The journal now
has the base time and the counted events.

## Recorded measurements

### The sizing that was measured

- A share is 98% of the substation's sheddable load at `light_load_percent`, so it can always be met.
  At a higher load the substation opens fewer feeders for it.
- The headroom is at most 90% of a live table's at light load. It is lowered until the three largest
  losses stay halfway between the security limit and the first under-frequency stage.
- Quotas are what a live table would shed beyond the shares, at five loads from light to peak.
- A contingency's **relief** is the most that its quotas open. The largest are trimmed until any three
  keep the frequency under nominal + 3%. In a storm, quotas stop while there is still room for two more
  events in flight.
- A gain below 1 scales the loss. The rest of a higher gain goes into the quotas. A contingency's cap
  limits both. In a zone with a cap, the default uses only feeders whose peak load fits in the cap.

Every single is then checked by DC power flow at nine loads. One that is insecure at any of them is
alarmed in version 0. Larger sets are `unverified`.

### Results

From `tests/oracle/verify_default.py --seed 11 --case PGLIB_FILES`, which has its own implementations of
the rule and the physics. On three generated rated grids, for every single and the three largest losses
together, at 70, 100 and 110% of load:

| degraded | frequency, Hz | highest loading after a single |
| --- | --- | --- |
| all substations | 49.07 to 50.15 | 98.2% |
| zones 0 to 7 | 49.02 to 50.15 | 98.2% |
| zones 8 to 39 | 49.05 to 50.15 | 98.2% |
| a random 30% | 49.02 to 50.15 | 98.3% |

The highest frequency at those loads, in Hz:

| grid | worst single, pair or triple found | storm of every line |
| --- | --- | --- |
| generated, three seeds | 50.44 | 50.43 |
| ACTIVSg2000; stressed | 50.58; 51.13 | 50.70; 50.23 |
| case1354pegase; stressed | 51.12; 51.17 | 50.36; 50.39 |
| pglib-opf 300_ieee, 500_goc, 1888_rte, 2383wp_k | 51.18 | 50.46 |

## What remains

When the detector names no table, a degraded substation cannot tell a controller outage from a partition
whose other side has a live table. That side cannot tell a dead substation from a degraded one. Both shed.
If the live side left out the silent substations' shares, and the make-up added what is missing, the fault
would become a late shed. That changes the entry rule, and is not built.

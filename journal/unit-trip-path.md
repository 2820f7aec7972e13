# Units on the trip path

**Problem.** Tables could arm units, but no substation could command one, and no record could name one. [unit-trips.md](unit-trips.md) has the entry rule, and
[unit-control.md](unit-control.md) the controller. The numbers here are from virtual time on generated grids with export plants.

## Naming an actuator

| option | judgement |
| --- | --- |
| A `kind` beside `TripRecord::feeder`, as [planned](format-plan.md) | About 100 readers index a feeder table with that member. A missed test of the kind would take unit 17 for feeder 17, silently. |
| A separate record and list for units | Safe, but the queue, the echo, the journal and the tracker would exist twice, and a third kind would need a third copy. |
| **`ActuatorId`, which converts to neither ID** | Chosen. Every reader failed to compile until it had decided. A feeder's bytes are unchanged, so stored records open. |

It cost one record in a confirmation and one in a loss history, together with `commanded_by`. The breakers have separate classes: most of `BreakerBank` proves that a close is safe, and `UnitBank` has no close at all.
No heartbeat lists units. They are part of the equipment digest, which already says whether a node's files are current.

## A commanded unit's own report

The plan's reason for `commanded_by` was a substation that had missed the line's event. That reason is wrong: a detector that knows the event lists it in its notice, and one that does not cannot name it.
The member is needed for two other cases.

- **A snapshot falls between the line and its unit's report.** The new table then has the report as an open loss, with no line before it. On a grid of 3,000 MW, the next event shed 100.8 MW without the member, and 43.6 with it.
- **The leader replaces a jammed unit by a monitored one.** No table shows that.

For the second, a notice from one controller to the detectors was the first design. One stolen key could then hide a real loss. The detectors get the certified order itself instead.

A radial line reports the trip of one of its units as a partial loss, which the rule counted again. It now subtracts those units.

## The cap and the order of arrival

The rule withholds the later of two lines that together exceed the cap. A substation that hears the later one first has tripped its unit by then. With two lines 5 ms apart and a cap that admits either,
2 of 20 seeds tripped both.

| option | judgement |
| --- | --- |
| Limit each single to a third of the cap | It needs no wait. The planner now prices a larger share, but a limit would leave large plants insecure. |
| Hold only the units | The feeders of a withheld entry would open for nothing. |
| **A line waits for the events in flight if it and two more could exceed the cap** | Chosen: 0 of 20. Its trips then come at 85 ms, and not at the path's delay. The test adds the two largest other entries, so it also waits where those share units. |

## What the random scenarios found

The first runs failed "generation within 5%" in every seed, by up to 29%. The units were the right ones: a governor had loaded them for an earlier loss. Counting each unit at its capacity would make the cap strict,
and would halve it for a unit at half load. So the cap and the 5% are of the output at the snapshot, and the audit counts the other cases as excused: 183 of 674.

| finding | cause | change |
| --- | --- | --- |
| No line had units for 60 s after a restoration | The search had run on a table whose units could not be used, and nothing started another. | Search when a unit becomes usable. |
| Relief of up to 126 MW on a table from a minute before | An unrated line counts as carrying power only above a tenth of the grid's load, so after a restart it never returned. I first blamed a second opening of the same element; that fix alone changed nothing. | Judge a line by the power that it lost. |
| The same, with the element silent or unloaded | Only telemetry knew of the return. | Ask the table of the latest loss. |
| A jammed unit was not replaced if a supply was lost too (a tester's case: 125% in 12 of 12 seeds) | Its governor had raised each other unit beyond the 3% bound, and the entry had planned the nadir at the security limit, which bounded the replacement too. | Count a candidate at the snapshot, and allow half of the gap to the first stage. 12 of 12 end secure, at 49.25 Hz or more. I did not measure the two changes apart. |
| The audit's rule and the product's differed on random tables | The product counted a commanded report as shared supply. The audit could omit both a radial line and a supply behind it. | Both fixed; 100,000 tables agree. |
| A scenario jammed the wrong unit on real processes | Among equal units, the meters' noise chooses. | A generated plant's units differ. |

Then 80 new seeds (`--mix units --first-seed 32000`) had 1,334 episodes and 841 unit trips. None exceeded the cap or the upper frequency limit. Three had a violation:

| seed | violation | diagnosis |
| --- | --- | --- |
| 32059 | A unit was not commanded | It had tripped by itself 2 ms after the line, so its breaker was open. The audit's deadline now allows for that. |
| 32002 | 586 MW for an entry of 552 | A storm of 11 losses across a change of table, with no unit armed. |
| 32005 | A report of 60.3 MW for a loss of 52.4 | The load had stepped 1.1 s before, and the audit allows 1 s. No unit was involved. I did not find why the relays' value was that old. |

413 of those episodes ended insecure, 408 of them overloaded; the tables had alarmed 303 beforehand. A generated plant that loses two circuits needs more units than either line trips, and a set gets none.

## Not done

- A line that is carried into a new table is counted with that table's units, and not with those that it has tripped. A top-up for units would need both tables in the balance.
- In one earlier seed, relief and the frequency loop shed 182 and 118 MW within 40 ms for three undetected losses, and the frequency reached 51.0 Hz. The loop voids a replacement, but not relief.
- The second checker, `tests/promises`, does not read runs with units.

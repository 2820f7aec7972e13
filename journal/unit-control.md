# Units in the controller

## Problem

[Tables could arm units](unit-trips.md), but only offline. The controller had to report, store and replace their trips, and no sum of customer load could include a unit.

## Records

The tracker, the breaker health and the stream take an `ActuatorId`, so one implementation serves feeders and units. The history does not: `StoredEvent::unit_trips` is a list
of its own. In one list, every reader of `trips` would have had to exclude units, and one omission would show generation as shed load or offer a unit for restoration.

Every command to a unit names an event, a replacement's too. Units therefore need no ledger, and their trips expire with the event.

## Replacement

A unit is a step of tens of MW, and 5% of an entry is less than any other unit. The feeders' greedy make-up would overshoot or stop short. `ReplacementSearch` tries every subset
of 16 candidates on the measured flows, and takes the least overload and then the least cost. The bound is 3%, which leaves 2% for the change of output until the breaker opens.

- **A unit at a silent substation is not replaced.** It has probably opened, and a second trip cannot be undone, since the scheme never closes a unit.
- **Feeders do not stand in for a unit.** The load bound is 5% of the entry's feeders, and most entries with units have none. The alarm `unit_not_tripped` calls the operator.
- **Detectors get the order one round before the substation.** A monitored replacement's own loss would otherwise be an ordinary event, and shed load.

`ras-simulate`, 24 seeds with a jammed unit, on 60 substations and five controllers:

| from the detection to | least | median | most |
| --- | --- | --- | --- |
| the last controller's `breaker_failed` | 121 ms | 179 ms | 204 ms |
| the command to the replacement | 1.00 s | 1.11 s | 1.28 s |

At 150 ms all 120 controllers had reported the unit: 73 as `breaker_failed`, and 47 as `unconfirmed`. The substation must wait for the breaker before it can state a failure.

## The cap across tables

A table knows only the events since its snapshot, so a long storm would get the whole cap with each table. `GridSnapshot::storm_units_mw` deducts what has been tripped, until no event has
come for a table's life. Deducting every unit that is still open was rejected: an outage of hours would leave the other plants unprotected.

The background search for units first ran on that snapshot too. It then found that no unit fitted, and the other plants stayed unarmed for up to a minute after the storm. It now has the whole cap.

## Interfaces

- The sequence CSV has the columns `unit` and `output_mw` only if the episode has a unit, so a scheme without units writes the files that it wrote before.
- The IEC 104 points exist for every contingency and generator, registered or not. A master's point list then does not change with the register.
- A restore from a backup recovers later inhibits of feeders from the substations. They do not hold those of units, so the operator has to check them.
- `variants` rewrote the register in 60 ways. 39 gave the same result, and 21 were refused with the line and the value. The messages named the column `from`, where the file
  had `substation`. Every CSV reader now quotes the file's own header.

A functional test still read as an operation in two places: its reports in the stream were `tripped`, and its command had `actual_mw`. They are now `confirmed` and 0.

# Restoring by MW, and reserving the under-frequency plan

## Restoring by MW

While a lost supply is out, a restoration closes nothing if its load exceeds the reserve. The smallest unit was a zone, which is often more than the reserve, and the operator saw neither figure.

| option | result |
| --- | --- |
| The leader selects for an amount in MW | The operator would confirm a number, and not the breakers that close. |
| A second way to close, like the manual shed | It would need its own proof of the trip, its own steps and its own reserve check. |
| **A preview selects, and the command names the feeders** | Kept. It is an ordinary restoration of fewer feeders. |

Naming a feeder confirms and forces nothing: `selected_feeders` is a list of its own. A leader of release 0.2 would ignore that list and restore every feeder, so the command needs format level 1.

The selection is greedy, in the order of the steps, and never exceeds the amount. For 40 MW it found 35.3 MW on the test grid and 39.6 MW on another; for 100 MW, 95.7 at 60 substations and 97.7 at 1,200.
A subset sum would come closer, and would pass over a feeder of higher priority to do so.

The preview uses each feeder's load before its trip. The steps also allow for cold-load pickup, so a long outage can need more steps than the preview suggests.

## Reserving the under-frequency plan

A feeder that an entry has shed is missing from its stage. On the generated grid of 60 substations, with one import already lost, the bipole's entry took 28% of the remaining plan.

| option | result |
| --- | --- |
| A cap on each entry's share | Entries add up in a combination, so it bounds nothing in a storm. It is also a new constraint in every planner. |
| A cost on the feeders that have a stage | It lowers the share, and guarantees none. |
| **Reserve whole feeders** | Kept. The planners treat them like protected ones, so the share holds for any set of losses, on the local default too. |

The reserved feeders follow from the model and the settings, not from the measured load. Otherwise they would change from one table to the next, and with them the kept entries. The price is that the share is of the nominal load;
the matrix shows what it is at present. Only the chosen option was built.

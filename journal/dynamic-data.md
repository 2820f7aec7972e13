# The frequency model from dynamic data

## Problem

Without dynamic data the import assumes one inertia constant, one droop and one slow lag. For Nordic 44 that needed a lag tuned by hand
([case-import.md](case-import.md)). A DYR file has a different governor for each unit, and a hydro unit's output first moves the wrong way.
The scheme's model is integrated thousands of times for each table, and in the substations' defaults, so it must stay small.

## Options

| option | result |
| --- | --- |
| Each unit's full model at run time | Not built. It has up to six states for each unit in place of two in all, in every prediction, and the meter that infers a deficit would have to track them. |
| Averages of the DYR parameters | Not built. `HYGOV` has no single lag to average, and nothing would bound the error. |
| **Each unit's own inertia, gain and range, with one lag fitted to a simulation of the full models** | Chosen. Outages and dispatch still change the response unit by unit, and the fit has a one-sided constraint. |

The fit takes the shortest lag, for each fast fraction, whose nadir is deeper than the simulated one for four losses. Of those it keeps the one with the closest trajectories.
Nordic 44 gets a lag of about 30 s, twice what had been tuned by hand, because the gain is now that of the real droop.

A model that is not supported gets no credit, which sheds more. Refusing it would refuse nearly every real file, since exciters and stabilizers are in the same list
and a name does not tell them from a governor.

## What the comparison showed

- **Load damping must be 0.** A DYR file without load models has none, and the default of 1 would have been a credit that ANDES does not give.
- **The remaining error is the loads' dependence on voltage.** With no margin, Nordic 44 at its limit was 0.060 Hz below ANDES with constant-power loads, and 0.138 Hz with
  constant impedance. That relief depends on where the unit trips, and the file does not state the load model, so it gets no credit.
- **WECC 179 misses the aim of 0.1 Hz for the same reason.** With no margin, a loss of 2,084 MW was 0.040 Hz below ANDES with constant-current loads, and one of 4,995 MW was 0.201 Hz below.
- **The margin is 2% of the drop.** No measured loss needed one, so it was not tuned to any case. It covers network losses that rise after a trip, and costs 0.016 Hz at the limit.
- **ANDES 1.10 did not solve Nordic 44.** My first guess, several machines on one bus, was not the cause, and neither were the line shunts that it ignores. It takes a line's impedance to be on
  100 MVA, and that case has a base of 1,000. The script corrects all three.

[docs/reference/psse.md](../docs/reference/psse.md#measurements) has the present figures.

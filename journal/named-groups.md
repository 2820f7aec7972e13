# Named groups

## The problem

A table proves sets of up to three. A busbar or a shared tower takes more, and the sum of the pairs' and
triples' terms can be far too little. On the generated rated grid, both circuits of two corridors into one
zone left a branch at 108 to 129%, in each of the six zones that were tried.

## Options

- **Widen the compensation model and the terms to eight members.** That changes the wire format, the
  published rule and the hottest loops, for a handful of sets. Not built.
- **Only solve and alarm.** All six of those groups would stay insecure.
- **Amend the finished table.** A constraint with one term for each member, and a threshold of one less
  than their number, fires only when all have tripped. It needs no new rule, and no proved entry changes.
  This was chosen. The six end at 89 to 97%, for 11 to 33% more load.

The same small linear program gives the generator advice, with units in place of feeders.

## Wrong guesses

The generated busbar group was meant to show the amendment, but was secure without it. The test now uses
two whole corridors. Generated grids of 4 and 10 zones had a standing `shortfall` alarm for their groups of
lines, whose relief exceeds the storm budget there. Only grids of 24 zones or more now get those groups.

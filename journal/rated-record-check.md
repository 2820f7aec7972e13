# Clients' records at rated size

An independent tester (a model) wrote a load script and a checker. They record the operators' requests, the streams, an IEC 104 master for
each controller and the breakers, while nodes are killed, paused, cut off and restarted. Neither is part of this repository.

| code | seed | seconds | episodes | wrong amounts | other violations |
| --- | --- | --- | --- | --- | --- |
| 2764152 | 7301 | 900 | 69 | 5, among them 8,834 MW for 5,980 | 2,318 default trips at substations that were not degraded, and others |
| 8e98a0a | 90301 | 582 | 41 | 0 of the 39 that were checked | 3 in 1,828,430 checks |

The second run had 69 losses, 38 faults and 413 writes. None of its 3,651 reachable targets tripped late. Its three violations:

- [An action was dated before its request](bug-action-dated-before-request.md).
- [A functional test mixed two versions](bug-functional-test-mixes-versions.md). One detector lacked the newest table over 1 s after its push,
  with no injected fault. Why is not known.
- One table's balance list was not in the order of its settings' priorities. That was not examined, but a table keeps the earlier order after an event.

The first run's records were not kept, and a seed does not fix the interleaving of the script's threads. So its five wrong amounts are not diagnosed.

The checker does not compute the local default's targets, or the total of a storm.

## The testers' scripts

On f1a6e5f, 149 of the 160 scripts that reproduce the first testers' finds passed on an overloaded host. Some had been ported to the new
formats. Six more passed on a later build and a quieter host, one of them after a port to restorations in steps. Two show open bugs: a
line without a position, and two restarts before an exclusion. Three cannot run: one input is now refused, one refusal no longer occurs, and one needs a 0.1 build.

# Agreement on the local default

## Problem

The default's shares add up to a loss only if every substation holds the same stack and the same summed loss. Each kept its own copy of both. Three
mechanisms repaired the copies: detectors sent missed events, relayed what one substation knew of its neighbour's removed share, and the removed
shares formed a reserve. They still failed together: half of the substations miss the last tables, every node restarts, and those that missed them
shed on top of their replacements.

## Decision

The report states the layout and the start of its interval, and a substation with another layout sheds no share. That turns every disagreement into
too small a shed, which the [frequency loop](frequency-loop.md) corrects. The relay of removed shares and the reserve are deleted.

These options were compared by argument, not by measurement:

| question | options | choice |
| --- | --- | --- |
| What does the ID cover? | The default alone; its gaps too; the gaps' positions only. | The positions. The default alone misses the failing case. The amounts follow the load, so 1,200 journals would change with every table, and one missed table would disarm a share. |
| Which losses does the start count? | All that the detector has heard; those older than 1 s. | The older ones. Three sites that trip within 200 ms have not heard each other, and would all start at the same place. Substations add the recent ones, in any order. |
| Does a substation take the larger of the start and its own sum? | | No. It would help if a detector has missed a loss, but a stale substation would then shed in the wrong place. Detectors adopt a larger start from each other instead. |
| Does the detector apply the default's rule? | Fetch and store the default; sum the reported powers. | The sum. It ignores gains and caps, and too large a start only passes over some shares. |
| What if the detector knows nothing? | No share; the substations' own state. | Their own state. Otherwise a scheme that has never had a controller would shed nothing. So substations keep their sum, and the missed events are still sent. A table's entry needs those too. |
| Do reports that name a table have a start? | | No. That table counts on what its degraded substations will open, and the bitmap already stops the others. |

## A wrong sign

Relays with the wrong sign made an import look like an export, for which the default sheds nothing. Taking the magnitude of every negative report would
shed for a real export, and add to its surplus. The detector sees the table's power beside its own, so it stores the disagreement, and its report says so.

## Not built

With no controller, nothing replaces the relief of a substation that died after the last table. A replacement needs a node that knows of the overload and of
the feeders that relieve it. The branch's own substation measures it but has no relieving feeders in general, and those that have them cannot tell a dead
neighbour from one that they do not hear. Arming a second quota for every line would double each shed with nothing failed.
A signed overload report from the branch's substation would close that gap, and was not tried.

# A substation without the table opened a combined entry late

**Found by** a review of the documented limits (a model), and reproduced in the simulator with two events 2 ms apart, just after a partition.

**Cause.** The second detector heard the first event after its repeat at 40 ms, and the next repeat was at 160 ms. The substation fetched the table sooner, in three path delays.

**Fix.** The detector sends its bitmap again as soon as an event or a table changes it.

| each path | before | after |
| --- | --- | --- |
| 45 ms | 133 ms | under 100 ms |
| 80 ms | 238 ms | under 165 ms |

Two path delays remain, since only a node that has the table and both events knows the entry.

**Cost.** One more notice on each plane for each change, within 160 ms of the event.

**Tests.** `Delivery.CombinedEntryOpensOnTimeWithoutTheTable` failed without it. `KnownBug.CombinedEntryOpensOnTimeWithoutTheTableOnTheLongestPaths` shows the rest.

## Related limits that were reproduced and not changed

- **A held event has 15 ms of slack.** A silent site may be running on an older table, and its event can take 80 ms. Acting sooner would mix versions.
  `KnownBug.HeldEventIsOnTimeDespiteAStallOf25Ms` is on time without the silent site.
- **Bursts of loss.** On 80 ms paths, only copies of the first 20 ms count, so a longer burst on every path defeats any schedule:
  `KnownBug.TargetsAreOnTimeInLongBurstsOfLoss`. A further repeat at about 70 ms would help paths under 30 ms. It was not built, because it would wake every
  substation while held events are released.

# A table does not count the local default's shed

**Found by** the simulator. A fix was tried.

**How it shows.** The default sheds 73 MW for a loss just after a snapshot. The table then arrives, and two more events add 20 MW, for a
combined entry of 46 MW. The frequency peaks at 50.70 Hz.

**Cause.** An event opens what it adds to the table's entry, as if the table had handled the earlier one.

**Options not built.** The table is committed before the first event, so the leader cannot correct it. A detector could subtract the
default's predicted shed, but it does not know which substations were degraded. Where most held a table, that would shed too little.

Subtracting MW would also be wrong in this run. The 20 MW relieve two branches, which stay at 103.9% with them and at 109.1% without. The table
counts on two more feeders that the default did not open. On the next table, the same lines open 42 MW and leave 98.5%. A fix needs the location of the default's shed.
The test of the excess therefore trips a unit instead, which overloads nothing: 114 MW open for an entry of 81.

**Tried: the episode stays on the default.** A node that had no table at an event used none until one covered that event. It took 15 lines, and was worse on both counts, so it was removed.

| the next event | on the table | on the default |
| --- | --- | --- |
| A unit of 59 MW | 114 MW shed in all | 127 MW |
| Supplies of 79, 109 and 217 MW | 121, 134 and 249 MW, with a nadir of 49.28 Hz | 127, 168 and 283 MW |
| Two lines | A branch at 103% | 109% |

**The shares beyond a roster** have the same cause. A table ignores an event on a roster, but the part that the roster's side cannot shed opens ordinary shares. A loss 20 ms later found most of its targets open, and the frequency loop shed 220 MW.

**Tests.** `Handover.TableCountsWhatTheLocalDefaultShedAfterItsSnapshot` and `WanSplitOfOneZone.TableCountsTheSharesBeyondARoster`, expected to fail.

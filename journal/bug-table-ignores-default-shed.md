# A table does not count the local default's shed

**Found by** the simulator. It is open.

**How it shows.** The default sheds 73 MW for a loss just after a snapshot. The table then arrives, and two more events add 20 MW, for a
combined entry of 46 MW. The frequency peaks at 50.70 Hz.

**Cause.** An event opens what it adds to the table's entry, as if the table had handled the earlier one.

**Options not built.** The table is committed before the first event, so the leader cannot correct it. A detector could subtract the
default's predicted shed, but it does not know which substations were degraded. Where most held a table, that would shed too little.

Subtracting MW would also be wrong in this run. The 20 MW relieve two branches, which stay at 103.9% with them and at 109.1% without. The table
counts on two more feeders that the default did not open. On the next table, the same lines open 42 MW and leave 98.5%. A fix needs the location of the default's shed.
The test of the excess therefore trips a unit instead, which overloads nothing: 114 MW open for an entry of 81.

**Tests.** `Handover.TableCountsWhatTheLocalDefaultShedAfterItsSnapshot` and `LinesGetTheReliefThatTheLocalDefaultDidNotOpen`, expected to fail.

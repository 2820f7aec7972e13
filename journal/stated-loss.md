# The detector states what a radial line has lost

**Problem.** A radial line's entry was fixed by the table's topology, and only the entry rule knew that the line and a supply behind it are one loss. That failed wherever
the two reports met different tables, or a table and a roster, and wherever the topology had changed since the snapshot: 1,197 MW for 648 MW, 698 MW for none, and none for 648 MW.

**Decision.** A report can state `lost_supply_kw`. It is 0 for a supply that has gone with its line, and for a line with a parallel path. It is the measured flow for a line that has
just returned. The table's header lists the radial lines with their direction and their parallel branches, and its rule bounds the stated amount. The trip path gains no message or wait.

The options, judged on paper except for the chosen one:

| option | why not |
| --- | --- |
| Reuse `commanded_by` | It needs no format, but the history would say that the scheme had tripped the supply. It cannot state an amount. |
| Size every radial line by its report | After a parallel circuit closes, the line still reports half of the supply: 300 MW of shed, against a safe surplus of 193 MW. A fault also depresses the report of a real loss. |
| Treat a report under the table's flow as no loss | The same fault would then cancel the shed in the very state, one circuit out, in which it matters. Requiring a flow that is steady for 750 ms was built, and removed: see below. |
| Arm an open line with its nominal supply, as an open unit is | A line is energized before its supply delivers, and an area that is joined again brings no power. |
| Mark the supply only, with no change of the table | A supply that an intertrip opens is reported before its detector hears the line. |

**A second trip after a return** must not repeat a shed that still stands. A substation already opens again the feeders of a line that were closed after the snapshot. So the table deducts what its snapshot
shows open of that line's last 10 s, and the substation opens again only those. Adding the stated loss to every such feeder would have shed twice after a closing by hand.

**What the first version broke.** An independent tester (a model) found three regressions on real processes. Each came from stating 0 on too little evidence.

| trigger | result | now |
| --- | --- | --- |
| Unmonitored units behind the line fall by a quarter, while an unwatched parallel branch is open | 0 MW for 180 MW, since a steady lower flow counted as a closed parallel | Only a circuit that the site watches counts. 200 MW. |
| Both circuits trip just after one has returned | 207 MW, or 853 MW with the import's report, for 648 MW | The second circuit states the first one's supply. 540 MW. |
| The line trips just after its import has returned | 0 MW for 648 MW, since the import's report stated 0 although the table had the line at 0 | The supply states 0 only if the line's entry covers the flow that the line reported. 650 MW. |

**Limit.** If the second circuit loses its power with no contact or signal within 1 s of the first, it is not reported. Only a monitored supply or the frequency loop then sheds.

## The second version

A second tester found [five more regressions](bugs/amount/radial-supply-states-zero.md). Each patch had added a condition under which a supply may state 0.

**Invariant.** The reports of a line and of the supplies behind it add up to what the main island has lost. The supply's detector evaluates the entry rule with and without the line's event, and
states the rest, which the rule adds as it is. It states nothing where the rule alone counts enough, since the rule also adds branch relief and repeats undone trips.
This replaced the comparison with the table's flow, the test of an open line, and the tables that had no rule for a separated supply.

480 random sequences of trips, run-downs and returns ran on eleven kinds of radial area. 45 went under 49.11 Hz or over 50.68 Hz on release 0.3, 40 on the first version, and 33 on a draft of this one.
Most of the rest lose two circuits that were both in service, which tables only alarm.

| wrong guess | result |
| --- | --- |
| A recovery after the line's opening shows that it has reclosed | A detector also reports one 1 ms before a loss, if the return was too brief to judge. 1,286 MW for 648. |
| A supply whose recovery cancels its loss can state 0 | The substations then did not open again the feeders that had been closed. 0 MW. |
| Only the table that the line used matters | If the supply's report names a newer one, its top-up sheds for the line too. 1,303 MW. |
| A returned line has been shed for in full, since substations open its reclosed feeders again | If the dispatch has absorbed the return, they are still open. 127 MW for 648. The opposite guess sheds twice after a closing by hand, but the grid stays secure. |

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

# A substation opened a feeder for the witness of a report that then lost

**Found by** the simulator: `broad` seed 26, on commit 29aaae70.

**How it showed.** In a storm, a feeder of 36 MW opened outside the stored entry of 393 MW.

**Cause.** A generator's inertial response had raised it from 54 to 69 MW. Both reports stated 69 MW and had no hold, but each detector's witness is another meter: 69 and 59 MW.
One substation heard the first of them 14 ms before the preferred one, and shed for its excess.

**Fix.** What a witness adds to an entry waits until 85 ms after the detection, when the preferred report has arrived. The rest of the entry opens at once.

| other option | why not |
| --- | --- |
| Prefer the report with the higher witness | The rank would depend on the release, and a twin that is detected 60 ms later would add targets after their deadline. |
| Hold such a report in full | Every later event, and every substation that lacks the table, would wait too. |

**Cost.** Those few targets have 15 ms of slack. A substation that lacks the table still opens what either detector lists.

**Test.** `WitnessedExcess.OpensNothingIfThePreferredReportHasALowerWitness`.

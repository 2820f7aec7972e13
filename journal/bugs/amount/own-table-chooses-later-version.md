# A report with no table put later events on different versions

**Found by** the deterministic simulator, on new seeds: focused 72000105 and broad 72000136.

**How it showed.** An event 1.3 to 1.5 s after a report with no table tripped on two versions, or left a target closed.

**Cause.** Each node substitutes its own table for such a report, and the earliest open event chose the version of all later ones.
After a partition the nodes hold different tables, so they disagreed on an event whose own report they all had.

**Fix.** A substituted table counts only until a pause of 400 ms between events. After that, the named version takes over, as in a storm.

**Rejected.** If it never counted, events within 200 ms of each other would use two versions at each change of table.

**Cost.** One more handover. During a rolling upgrade, old and new nodes can disagree on such an event.

**Tests.** `SubstationStormTest.OwnTableForAReportWithNone*`.

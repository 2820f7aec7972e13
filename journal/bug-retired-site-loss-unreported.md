# A loss at a site that had just been retired was not reported

**Found by** an independent tester of the operator's procedures (a model). A commit retired a site's last contingency, and the element tripped 1 s later,
on the old table. 100 MW opened, and no controller showed an event, a shed feeder or an alarm for 10 s.

**Cause.** Controllers dropped the site's notices from the commit on. A substation drops them only once it has the next local default.

**Fix.** A retired detector keeps the rights that its last model gave it while the active table is of that model, or a substation has last reported
a local default from before the retirement. A fixed delay would miss a substation that is cut off from the controllers' tables.

**Cost.** A substation that went silent before the retirement keeps the detector's key accepted, as it is at that substation itself.

**Tests.** `RetiredSite.*`.

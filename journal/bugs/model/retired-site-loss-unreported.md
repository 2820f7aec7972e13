# A loss at a site that had just been retired was not reported

**Found by** an independent tester of the operator's procedures (a model). A commit retired a site's last contingency, and the element tripped 1 s later,
on the old table. 100 MW opened, and no controller showed an event, a shed feeder or an alarm for 10 s.

**Cause.** Controllers dropped the site's notices from the commit on. A substation drops them only once it has the next local default.

**Fix.** A retired detector keeps the rights that its last model gave it while the active table is from before the retirement, and for one event's life after that.

**Failed attempt.** The first fix also accepted the detector while any substation had last reported an earlier local default. A second tester (a model) retired a
line's far end while one substation was down. 20 s later its relays reported an opening, and the controllers' repeat of the event opened 150 MW. Controllers act on
whatever they accept, so one substation's state must not decide. If such a substation trips, its confirmation stores the event, as for any event that no detector reports.

**Tests.** `RetiredSite.*`.

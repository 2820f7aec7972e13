# A late report changed the version of an event that had tripped

**Found by** an independent tester (a model).

**How it showed.** A site's detectors paused for 200 ms across a change of table, and another site lost a supply 55 ms after theirs. 1,040 of 1,702 MW opened.

**Cause.** The earliest detection chose the version. Its report came after the later event had tripped on the new table, and moved both to the old one.
A substation then gave up the later event, or, within its deadline, opened both versions.
Seed 630057 of the mix `focused` had a related cause. A restarted detector reported 120 ms late with a short hold, and so outranked its partner's report, on whose power the substations had tripped.

**Fix.** The version follows the order in which the reports can be known.

- From format level 2, a report that leaves over 5 ms late states `send_delay`. It names the table of its sending, is held like an event of that instant, and
  ranks as one, against its partner's report and in the choice of version. That is a function of the reports, so all nodes agree even if it arrives just as a hold ends.
- A report of which only the last repeat arrives, after later events were released, ranks by its arrival. That needs no format.

**Options and wrong guesses.** Evaluating the later event again opens the full amount, but on two versions. Ranking by arrival alone fails for a report that
arrives within 80 ms of the end of a hold, since the substations then disagree. The first version also renamed an expired report, 2.3 s late, which split its episode; it now keeps its table.
It also held every late report from its sending, and a tester measured 131 ms for 88 with no lease and a stall of 40 ms. A report that can meet its deadline now waits longer only across a change of table.

**Cost.** A late report's targets on which the versions differ wait for up to 85 ms after its sending. If just one substation hears only the last
repeat, and no later notice has relayed it, that substation takes the later event's version for both.

**Tests.** `LateReport.*`, which compare the opened feeders with one version's entry; `DetectorTest.LateReport*`;
`StalledSubstationTest.TimeInTheQueueMakesNoReportLate`.

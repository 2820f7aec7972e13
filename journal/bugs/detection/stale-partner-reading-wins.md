# A partner's reading from before a fall became the reported power

**Found by** the simulator, in seed 11 of the mix `focused`.

**How it showed.** At 20% packet loss, a unit that tripped 1.2 s after its output had fallen to 47.2 MW was stored with 56.8 MW.

**Cause.** A detector that prefers its partner's reading yields to the partner's report only just after its own value has changed. It assumed that a newer
reading arrives by then, but those had been lost.

**Fix.** It yields until a reading has arrived that was sent after the change.

**Cost.** Such a report is held in full if the partner has died meanwhile.

**Tests.** `PowerComparisonTest.ReportOfAReadingFromBeforeAFallYieldsIfLaterReadingsWereLost`.

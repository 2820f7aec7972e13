# The history kept whichever late report came first

**Found by** the deterministic simulator.

**How it showed.** An event with no trips was stored with a version that the substations had not used.

**Cause.** After the deadline, only a substation's confirmation could make another report replace the known one. With an empty entry there is none.

**Fix.** If a controller knows a loss only from detectors' confirmations after its expiry, the reports' rank decides, as at the substations.
A report that it heard in time, or that a substation has used, is kept as before.

**Open.** The controllers get the same messages if a second fault kept the preferred report from every substation, and now store it in either order.
`PreferredReportThatNoSubstationHeardIsNotStored` is the expected failure.

**Tests.** In `LateReports`: `HistoryTakesThePreferredOfTwoLateReportsWithoutATrip` and `ReportThatASubstationUsedIsKept`.

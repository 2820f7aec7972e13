# An accepted restoration never closed its feeders

**Found by** independent testers of the trip path, the field, the store and the operator's tools (models).

| trigger | cause | fix |
| --- | --- | --- |
| The station LAN loses the command | One command for each restoration | Up to four, 2 s apart, while the breaker is measured not to have moved |
| Syncs of 1.2 s | The journal had to hold the newest table | Any table from after the restoration suffices |
| A restore from backup | Only the ledger knew the shed feeders | Heartbeats put them back |
| A trip dated an hour ahead | The trip had to precede the restoration | The ledger limits the time to the leader's |
| Devices that report once a second | 600 ms counted as silence | `ReportIntervals` learns such substations |

**Rejected.** An unconditional repeat closes onto a fault twice. So a closed or intermediate position ends the repeats, and so does a
restart. A silence limit of 1.3 s for all substations would let a make-up choose dead ones.

**Cost.** A substation that restarts while it holds a close order needs a new restoration. The first is reported as failed.

**Tests.** `tests/field/restoration_test.cpp` and `tests/controller/restoration_test.cpp`.

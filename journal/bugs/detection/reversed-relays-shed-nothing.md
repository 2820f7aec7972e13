# A supply whose relays had the wrong sign shed nothing

**Found by** an independent tester of the operator's tools (a model). Release 0.1.0 ignored the sign.

**How it showed.** An import's relays read -200 MW. `detection_degraded` was raised, but the matrix said `protected`, and the loss opened nothing.

**Cause.** A negative report is an export, which needs no shed. A table allowed for relays that read too low only if their value was positive.

**Fix.** If the meter and the balance refute a negative value, the table's `min_power_kw` is 0, so the event gets its whole entry. The rerun
shed 100 MW. The local default has no meter to compare with, and cannot tell such a report from a pump or an export. Wherever the report
still decides, the matrix says `unprotected`. The upgrade steps now ask for the sign of supplies.

**Cost.** If a link reverses faster than its meters report, one table can shed for its loss as an import.

**Tests.** `CrossChecks.ReversedSignOfASupplysRelaysIsNoSmallerLoss` and
`DetectionHealthTest.SupplyWithReversedRelaysIsUnprotectedUnlessItsTableIgnoresTheirValue`. Both failed without the fix.

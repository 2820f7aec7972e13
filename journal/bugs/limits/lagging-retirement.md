# One lagging detector kept every version a candidate

**Found by** a reviewer of the checks (a model), by reading.

**How it showed.** While one detector was always a table behind, versions retired only by age. Every event was then held, with about five candidates.

**Cause.** The leader asked only whether all detectors hold the newest table.

**Fix.** The newest table that all hold retires every earlier one. A detector that holds a later table can lack that one, so the retirement also waits for the later table's activation.

**Test.** `Leases.DetectorThatLagsByOneTableKeepsOnlyThatVersionListed`.

# Tables counted the load of a restoration that could not happen

**Found by** the deterministic simulator: broad 1021 and 1051.

**How it showed.** Losses of 174 MW shed 247 MW, and losses of 226 MW shed 309 MW. The over-frequency reclose acted in both runs.

**Cause.** A table is computed as if a pending restoration's feeders were closed. A substation with a full disk, or with no path from
the controllers, closes nothing, but looked healthy: it sends telemetry and fetches tables from the detectors. Each table of the
restoration's 120 s then assumed that load and the supply for it. In the 400 ms after each activation, detectors also withheld the
measured power. In seed 1021, a detector with a unit of 11 MW reported no power, and 58 MW were assumed.

**Fix.** The heartbeat has the appended member `is_close_blocked`, and the leader lists no feeder of such a substation. The
restoration continues when the fault ends. Separately, two relay values that disagree give the larger one if both show a smaller loss.

**Rejected.** The `disk_failure` alarm also covers the default's file, which does not block a close. A late arrival of a table does
not tell a missing path from a late commit.

**Cost.** One byte in each heartbeat. The tables that are computed before the substation notices its fault still assume the reclose.

**Tests.** `BlockedReclose.*` and `DetectorTest.TwoValuesThatDisagreeStillShowASmallerLossIfBothDo`.

# Margins missed a common ramp, and the drift before a restart

**Found by** the verification of the margins, which had listed both as limits.

**How it showed.** Sets that were `verified` could overload a branch if all zones ramped together, or if the leader had just
started.

**Cause.** A margin covers about six zones at their extremes. A controller knew only the drift that it had measured itself.

**Fix.** Each zone's drift is raised until the margins cover the change that all zones share. For its first 10 s, a controller
keeps the drifts of the newest table. The first table of a new deployment still has no history.

**Cost.** While n zones ramp together, margins grow by the square root of n divided by 2.5.

**Tests.** `DriftTest.RampOfManyZonesInStepOverloadsNoVerifiedSingle` and `EarlierDriftsHoldUntilTheHistoryCoversATablesLife`.

# A slow computation left an inhibited feeder in the local default

**Found by** an independent tester of the shed's amount (a model), whose script failed again on an overloaded host.

**How it showed.** On a grid of 6,000 feeders, a feeder was inhibited 1 s after another settings change. The controllers stopped 30 s later, and a loss
on the local default opened it. The script passed on four free cores, and failed with eight busy loops on them: the default was still that of revision 0.

**Causes.** Only a complete new default removed a feeder. Its computation has no deadline, and waits for that of the previous revision.
And a node learned of a default only from a version, which such a host does not deliver either.

**Fix.** After 500 ms without a result, the leader commits an interim default: the committed one without the protected and inhibited feeders. That needs no
arming calculation, and no worker thread. It keeps its earlier settings revision, so the new one is not `in_force` before the complete default.
While the newest version is older than half of its life, the leader offers the default in answer to a heartbeat. A node accepts it if it is later than the named one,
and at most a table's life older than that naming, so a default that a restore from backup has discarded stays refused.

**Cost.** One more log entry and fetch for such a change. No format changes; a node of an earlier build ignores the offer once it has had a version.
The interim default has the earlier quotas and verdicts. Other substations take over a removed share only through a version, or else through the make-up.

**Regression.** A tester of the fix (a model) saw that a leader which hears too little of the grid for a version would give the few that it hears another stack than the rest.
That was read from the code; two runs did not reach the default. It now offers a default only while its telemetry would do for a version.

**Not done.** An obsolete computation is not cancelled, so the other settings, such as a contingency's mode, still wait for it.

**Tests.** `InterimDefault.*` and `SubstationTest.UnnamedDefaultIsAdoptedOnlyIfItIsLaterAndRecent`.

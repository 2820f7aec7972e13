# Before the first table, path probes grew with the grid

**Found by** a developer (a model), while reading the code for what could load the protection class in a cold start without multicast. Tables travel in the control class.

**How it showed.** The protection class was congested in that run. With 7,906 substations and 1,562 detectors, the schedule sends 411,000 probes a second, against 62,000 once tables arrive.

**Cause.** A detector limited its rate only once a table had stated format level 1. Until then it swept every substation in 60 s, and each began with substation 0.

**Fix.** The first 60 s have the limited rate, and each detector starts with another substation. Without a table by then it sweeps in 60 s, which is still within an old substation's timeout.

**Test.** `ProbeSchedule.RateDoesNotGrowWithTheGridInAColdStart`.

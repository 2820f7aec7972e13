# Two candidates that could not hear each other split every vote

**Found by** an independent tester of consensus and history (a model).

**How it showed.** The leader died while the link between the next two controllers was down. No leader was elected in 40 s and 55 terms.

**Cause.** Each ranked itself first. A voter refuses pre-votes until its candidate gives up, which cancelled the random timeout and restarted both together. Only 20 ms of jitter remained.

**Fix.** After each failed campaign but the first, a controller's random delay grows by 400 ms, up to 1.2 s, until it knows a leader. Ranking by `connected_mask` would not cover a one-way link or an earlier release.

**Cost.** None for the first two campaigns. A backoff after the first delayed an ordinary start by 0.2 s.

**Test.** `LatencyTest.ReplacesADeadLeaderIfTheFirstCandidatesCannotHearEachOther`, on 100 networks for each kind of delay.

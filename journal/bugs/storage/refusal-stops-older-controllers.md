# A refusal stopped older controllers in a rolling upgrade

**Found by** an independent tester of the fixes (a model), before any release.

**How it showed.** Once an upgraded controller led, one refused write or one logout made every older controller exit with status 2.

**Cause.** The fix for refused writes added two kinds of log entry, and a controller stops at an entry that it cannot decode.

**Fix.** Both are stored as an appended member of an entry that has no effect in an older build. Replicas can therefore differ in their
refusals, so applying an entry no longer consults them. The leader does, and it also remembers those that it has only proposed.

**Cost.** While the builds are mixed, a refusal that passes between them is answered 503, and neither refusals nor logouts bind the older controllers.

**Tests.** `LogFormat.BuildThatLacksRefusalsAndLogoutsIgnoresThem` and `RequestDecision.RefusalThatIsNotYetCommittedHoldsForALaterCopy`.

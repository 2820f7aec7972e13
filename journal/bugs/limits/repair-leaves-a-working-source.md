# A repair left a working source after one loss

**Found by** an independent tester (a model), with restarts while a WAN plane was down. The congestion window had introduced it, so no release has it.

**How it showed.** A restarted node needed up to 2.8 s for a table of 115 KB, and raised `degraded`. Release 0.3 needed 0.9 s. Heavy packet loss had the same effect.

**Cause.** A long answer used one plane, which could be the dead one. The node took any timeout or short answer for a bad source, and moved from a controller to a detector, whose form of a section is four times as long.

**Fix.** With multicast, answers use both planes. A node probes its source once more if a lost request or an untried plane can explain the timeout. After a short answer it leaves only a detector that can lack fragments itself.

**Result.** The tester's 48 restarts took at most 1.03 s, with no alarm. Probing once more after every long request was tried too: it slowed a mass repair without multicast, where a timeout means a spent budget.

**Test.** `TableDeltaTest.LossyAnswersKeepTheSourceAndBothPlanes`, and `MassRepair.FailedPlaneAddsUnderASecondToACatchUp`.

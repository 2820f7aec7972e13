# After a restore from a backup, a restoration by MW closed too much

**Found by** an independent tester (a model).

**How it showed.** 58.9 MW closed for 50 MW, and manually shed feeders had the cause `table`.

**Cause.** With no record of the trip, the estimator used an empty one, and so the nominal load.

**Fix.** The view takes the load that the substation's heartbeat reports, and gives no cause.

**Test.** `RestorationCommands.PreviewHasTheReportedLoadOfATripThatTheHistoryLacks`.

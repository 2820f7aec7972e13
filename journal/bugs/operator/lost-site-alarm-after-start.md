# A starting controller took 10 s to alarm a lost detector site

**Found by** a review of the documented limits (a model).

**Cause.** The grace period for unheard nodes also covered the alarm that means a loss of protection.

**Fix.** `detector_site_lost` needs only the usual 4 s of silence. `Tables.StartingControllerAlarmsALostSiteAfterFourSeconds` failed without it.

**What remains.** Nothing can report the site's loss within 100 ms. A later shed from telemetry alone is possible, but was not built: a false measurement would
then open feeders. See `KnownBug.LossAtASiteWithoutDetectorsIsShedBeforeTheStages`.

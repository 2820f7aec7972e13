# Manual sheds and make-ups used the settings of an older table

**Found by** independent testers of the amount and of the API (models).

**How it showed.** 2.4 s after the priorities were reversed, a manual shed took the zone that was now last.

**Cause.** The order and the caps came from the active table.

**Fix.** Candidates follow the committed priorities and caps, and a make-up plan is discarded if the settings change during its
calculation. Both reruns shed in the new first zone.

**Tests.** `OrderSettings.ManualShedFollowsNewPriorities` and `ManualShedObeysANewZoneCap`.

# A revision was `in_force` while events still used an older table

**Found by** an independent tester of the core (a model).

**How it showed.** For up to 2 s after any event, a revision that protected five feeders was `in_force`, and the next loss opened
them.

**Cause.** The state followed the active table, but overlapping events stay on one version.

**Fix.** The state of a settings or model revision follows the table that a new event would use. In the rerun it was `pending` at
that moment.

**Cost.** A feeder is protected only from `in_force` on, as before.

**Tests.** `OrderSettings.RevisionIsNotInUseWhileAnEventIsOpenAgainstAnEarlierTable`.

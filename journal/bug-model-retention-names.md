# Old records show the wrong names after 32 model revisions (open)

**Found by** an independent tester of the operator's tools (a model). After 33 commits, a retained event showed the names of revision 0. The settings
revisions of the dropped models were gone too, although fewer than 256 existed.

**Cause.** Names are looked up in the stored models, and settings cannot be restored without theirs.

**Failed attempt.** Keeping each old model that changes a name leaves gaps in the list. `get_settings_model` would then bind an old table to a model
with other branches. Names need a record of their own, which is a new stored format.

**Test.** `ModelChange.RecordsKeepTheirNamesAndSettingsAfterManyRevisions`, expected to fail.

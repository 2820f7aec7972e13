# Old records showed the wrong names after 32 model revisions

**Found by** an independent tester of the operator's tools (a model). After 33 commits, a retained event showed the names of revision 0. The settings
revisions of the dropped models were gone too, although fewer than 256 existed.

**Cause.** Names are looked up in the stored models, and settings cannot be restored without theirs.

**Failed attempt.** Keeping each old model that changes a name leaves gaps in the list. `get_settings_model` would then bind an old table to a model
with other branches. Names need a record of their own, which is a new stored format.

**Fix.** An expired model leaves a small record: its time, its element counts, and the names that its successor changed. A name is
the first such entry from the record's model on, or else that of the oldest stored model. A rollback needs only the feeder count, so
settings now have their own limit alone.

**Regression.** An independent tester of the fixes (a model) showed replicas of two builds diverging: the old ones refused a rollback that the new
ones applied. A flag in the model change had covered only the replay. Now every replica refuses that command, and the accepting controller
submits the same settings as a change, which is also how the action is listed.

**Cost.** An appended member of the snapshot, which grows with each revision and each changed name. Names that an earlier build has dropped stay lost.

**Tests.** `ModelChange.RecordsKeepTheirNamesAndSettingsAfterManyRevisions` and `ModelChange.NamesAndSettingsOfExpiredModelsSurviveASnapshot`.

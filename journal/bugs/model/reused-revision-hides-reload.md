# After a restore, a reused revision number hid a reload

**Found by** an independent tester of the operator's tools (a model). A new site's revision got the number that the nodes' files already had. No reload was listed, and the controllers did not hear the site.

**Cause.** The recovery committed the files' model once, with the next number after the backup's.

**Fix.** It commits the model until it has its old number. Skipping numbers would need a log entry that earlier builds apply differently, and a digest would need a key that their `scheme.toml` refuses.
`test_revision_number_of_the_files_is_not_used_for_another_model` failed without it.

**Cost.** One revision with no change for each further lost one. It needs the controllers' `deployed_model.json`, which the documented restore copies.

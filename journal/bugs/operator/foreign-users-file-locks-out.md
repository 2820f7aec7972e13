# Another deployment's users file locked everyone out

**Found by** an independent tester of the latest fixes (a model). A staging system's `users.toml` was on one controller for 2 s. Every user got 401 on all controllers, also after the correct file was back.

**Cause.** Controllers spread and stored the list with the latest revision, but revisions order only the files of one deployment.

**Fix.** Lists and credentials carry a `file_id`, derived from the session key. A controller applies and exchanges only lists with its own file's ID,
and stores one for each ID. The `deployment_id` would not do: the file does not have it, and it is copied after a second provisioning.

**Cost.** An appended member in two messages and in requests. An earlier build's list has no ID and still applies to any file.
When a foreign file is replaced, the stored revocations apply again at the next poll, within about 100 ms.

**Follow-up.** Another tester (a model) saw that credentials lacked the ID, so a leader with a foreign file refused all forwarded writes.

**Test.** `test_file_of_another_deployment_revokes_and_reinstates_nobody` failed without the fix.

# A mapping that was copied back stopped its substation

**Found by** an independent tester of the operator's procedures (a model). One change was provisioned but not yet installed. For a second one, the node's edited
mapping was copied back as documented. The restarted substation exited with "no subscription has the point of feeder 32".

**Cause.** Provisioning assumed that every file was of the last provisioned model, and applied only the difference from that. A `node.toml` that was
copied back had the same fault, and silently kept an old under-frequency stage as if it were the site's edit.

**Fix.** The difference is taken from the stored model that has the digest in `node.toml`. A mapping has no digest, so the points that a node needs to
start are always added, and retired ones always removed. Any other unmapped point gets a note, since a site may have removed it on purpose.

**Test.** `test_files_of_an_older_revision_get_every_later_change`.

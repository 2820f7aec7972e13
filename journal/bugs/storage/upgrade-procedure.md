# The upgrade from 0.1 and its rollback did not work as written

**Found by** an independent tester of the operator's tools (a model). The health check of step 2 failed with a JSON error, because step 1 had replaced
`rasctl` while the old controllers ran. After a rollback, old detectors refused their edited mappings, and a loss shed nothing.

**Cause.** The procedure upgraded the client too early, and saved only the data directories.

**Fix.** It keeps the old `rasctl` until the daemons restart, and saves and restores the configuration and the deployment too. No code changed, and no
test covers it: the repository has no old programs.

# A mapping accepted elements that do not exist

**Found by** an independent tester of the field nodes (a model).

**How it showed.** A substation started with branch 99 of 3, or with a command for feeder 99999, in `station_lan.toml`.

**Cause.** A node checked that its own equipment was mapped, but not the other indices.

**Fix.** Every index is checked at start-up. `scheme.toml` has the optional counts of substations, generators and branches.

**Cost.** With an older `scheme.toml`, only feeders and contingencies are checked.

**Test.** `Provisioning.RefusesAMappingOfAnElementThatDoesNotExist`.

# A replaced local default made a starting controller throw

**Found by** a new unit test of the default's upgrade (written by a model).

**How it showed.** A controller threw `bad_optional_access` if its history had a replaced default, and no version from before its start.

**Cause.** The check for a gap in the log decoded that default as an arming table.

**Fix.** It skips defaults.

**Test.** `LocalDefaults.OneWithoutTheDataOfTheMakeupIsReplaced`.

# An event opened inhibited feeders that a crew had just closed

**Found by** an independent tester of the operator's procedures (a model).

**How it showed.** Three shed feeders were inhibited and closed by hand. The line tripped again 1 s later, and opened all three. A zone cap of 0 did not stop it either.

**Cause.** A substation adds a line's earlier targets if they have closed since the table's snapshot. It exempted only protected ones.

**Fix.** It adds only those that its local default lists, which obeys inhibits and caps.

**Test.** `SubstationStormTest.RecloseByHandDoesNotArmAFeederThatTheSettingsExclude`.

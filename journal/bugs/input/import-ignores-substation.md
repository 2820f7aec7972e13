# An import changed a feeder of another substation

**Found by** an independent tester of the operator's tools (a model). After Town's Bay 7 was renamed, Town's old register lifted the protection of
Village's Bay 7, which then tripped. A sorted register with stale IDs did the same.

**Cause.** The `substation` column was read only to choose among feeders with one name, and never with an `id`.

**Fix.** A row whose feeder is not at its substation is refused, with the line.

**Test.** `Registers.ARowNeverChangesAFeederOfAnotherSubstation`.

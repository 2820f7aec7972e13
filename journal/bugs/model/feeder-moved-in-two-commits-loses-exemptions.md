# A feeder that moves in two commits loses its exemptions

**Found by** an independent tester of the latest fixes (a model), by reading the code.

**How it shows.** A protected or inhibited feeder is retired in one commit, and added at another substation in a later one. Under its new ID it is not exempt, so a loss can open it.

**Cause.** `keep_moved_exemptions` matches a name only among the feeders that the same change retires.

**Still open.** No fix was tried. Matching every retired feeder would revive an exemption that was lifted after an earlier move, since a retired ID keeps its own. An unrelated feeder could also inherit one long after. Protect or inhibit the feeder again.

**Test.** `ModelRequestTest.AFeederThatMovesInTwoCommitsKeepsItsExemptions` is expected to fail.

**Since replaced** by [asset keys](../../asset-identity.md), with their own tests.

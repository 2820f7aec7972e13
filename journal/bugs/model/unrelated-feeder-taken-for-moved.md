# An unrelated feeder of the same name was taken for a moved one

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One register retired an exempt feeder and added one of its name elsewhere, which became exempt silently. A list with a retired feeder was refused with the substation of another. A setting given by a moved feeder's earlier ID changed the retired feeder.

**Cause.** Only the name shows a move, so the two cases have the same files and models.

**Fix.** The commit notes each exemption that it carries over, and the error says that the row's feeder is retired. Both decisions stay, since the opposite ones open an exempt feeder that did move.

**Cost.** The operator must lift such an exemption, or delete such a row. The earlier ID is still accepted; no fix was built.

**Tests.** `AnExemptionThatOnlyTheNameGivesIsReported` and `TheErrorSaysThatTheFeederIsRetired`. `TheRetiredIdOfAMovedFeederIsRefused` is expected to fail.

**Since replaced** by [asset keys](../../asset-identity.md), with their own tests.

# A restarted substation's share overlaps its replacements

**Found by** an independent tester of the fixes (a model).

**How it showed.** A substation was stopped during the last tables. The controller died, both detectors restarted, and the
substation started again. 275 MW tripped for a loss of 150 MW, and three feeders were reclosed.

**Cause.** Since tables pass over silent substations, the others have moved into its share. With no node left that holds a table,
it cannot learn that.

**Fix.** The running substations still have the last table's gaps. Each names, in its table requests, the removed shares that precede its own. A detector
with no table passes that range to a substation within it whose table is older.

**Rejected.** Keeping a silent substation's share would leave that share unshed whenever the controllers fail before it returns.

**Cost.** Two messages gain an appended member.

**Open.** The gaps are in memory, so a restart of every node loses them. With many detectors, the two substations need some seconds to ask the same one.

**Tests.** `LocalDefault.ASubstationThatMissedTheLastTablesAddsNoShare`, and the expected failure `...AfterEveryNodeRestarts`.

# The local default counted on open feeders

**Found by** independent testers of the amounts, the trip path and the core (models), and the simulator.

**How it showed.** With the controllers down, the default shed 134 MW for a 45 MW entry after a manual shed. After a restart of
the field it shed 10 of 224 MW, because the feeders of a standing shed were still open.

**Cause.** One number in each table, a depth in the stack, stood for all open feeders, and was estimated from them. It was not
stored while a table was live.

**Fix.** Each table lists the shares that the closed feeders of running substations cannot meet, and the later shares move up. A
substation stores its resulting interval. A supply that the model has out of service is armed.

**Cost.** The table header and the substation's journal each gain an appended member.

**Test.** `LocalDefault.PassesOverTheSharesOfSubstationsThatWereDownAtTheLastTable`,
`PassesOverAStandingShedAfterARestartOfTheWholeField` and `LocalDefaultTest.ShedsForASupplyThatTheModelHasOutOfService`.

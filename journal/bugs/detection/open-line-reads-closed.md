# A tripped line with no mapped position stayed in every table

**Found by** an independent tester of the shed amount (a model).

**How it showed.** The second of three circuits shed nothing from a `verified` table, and the last was at 182%.

**Cause.** A point with no position reads closed, and was always newer than the relays' report. Nothing at all noticed the opening
of a branch that has no relays.

**Fix.** Only power refutes the relays. A branch that carries nothing is also opened in the model if that explains the other
branches' flows, with reactances as weights, so that an error in the loads cannot. The rerun equals its control: 75 MW and 159%,
alarmed beforehand. The 270 MW that it needs are more than that grid's frequency allows at once.
With 5,400 MW more load at the sending bus, the run and its control both shed 300 MW and leave 91%.

**Cost.** A power flow twice a second, for 5 s after a switching, if some branch is idle.

**Tests.** `CrossChecks.RelaysOpenALineWhosePointsHaveNoPosition`,
`FlowsOpenALineWithNoPositionAndNoRelayUntilItCarriesPowerAgain` and `MetersThatAreStuckAtZeroOpenNoBranch`.

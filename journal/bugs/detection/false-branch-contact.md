# One false contact removed a loaded branch from the table

**Found by** an independent tester of the shed amount (a model).

**How it showed.** One end read open while both ends measured 120 MW. A parallel circuit tripped, nothing was shed, and the branch
was at 133%.

**Cause.** A contact was believed whatever the meters read.

**Fix.** A contact that reads open is overruled while its own meter and a second device measure changing power. The rerun equals
its control: 25 MW and 128%, alarmed beforehand, because the frequency of that 600 MW grid bounds the shed.

**A constant meter.** At first such a supply's false contact was still believed, since its meter looks like a frozen one after a
real opening. Other devices tell the two apart. The contact is now overruled after 1.2 s if the relays read closed and agree with
the meter, or after 3.5 s if both the bus and the grid lack that output. `FalseContactOfASupplyWithAConstantMeterIsOverruled` and
`FlowsOverruleTheFalseContactOfASupplyWithoutRelays` failed without it. An independent tester of the fixes (a model) then showed that
filtered meters decay together and pass the second check, so it also needs a meter that is not decaying
(`FilteredMetersDoNotOverruleTheOpeningOfASupplyWithoutRelays`).

**Regression.** An independent tester of the fixes (a model) showed that meters with a 2 s filter overruled a real opening for 7
s, so that a parallel line shed nothing. A reading that falls by over 0.5% between samples no longer counts
(`FilteredMetersDoNotOverruleARealOpening`).

**Tests.** `CrossChecks.PowerAtBothEndsOverrulesOneOpenContact` and `FrozenMetersDoNotOverruleARealOpening`.

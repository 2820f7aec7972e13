# A frozen supply meter was believed

**Found by** an independent tester of the shed amount (a model).

**How it showed.** An import's meter froze at 200 MW while it rose to 600 MW. Its loss shed nothing from a `verified` table, and
the frequency fell to 47.91 Hz. A unit's meter that was stuck at 0 stayed trusted too.

**Cause.** A constant value is normal for an interconnector, and the relays' value was never used.

**Fix.** A supply's relays, and the balance of its bus, replace a meter that two sources refute. The rerun shed 400 MW and held
49.28 Hz.

**Regression.** An independent tester of the fixes (a model) showed that a healthy, flat import was overruled when another meter
of its bus read 15% high: 50 of 125 MW, 48.69 Hz. The bus and the grid shared that error. A meter that its relays confirm now
counts as live (`FlatImportThatItsRelaysConfirmIsNotBlamedForAnotherMeter`).

**Tests.** `CrossChecks.RelaysOverruleAFrozenImportMeter`, `MeterThatIsStuckAtZeroIsReplacedForEveryUnit` and
`WrongRelayValueDoesNotOverruleAMeter`.

# An unrelated event hid the loss of a supply

**Found by** an independent tester of the core (a model), with mock relays.

**How it showed.** A line tripped, and 200 ms later an import's far end opened with no loss signal. The import's loss was never
reported: 0 of 125 MW, 48.30 Hz.

**Cause.** Power that vanished within a second of any other event was taken for that event's consequence.

**Fix.** The rule no longer applies to supplies, for whose power no other entry sheds. It still applies to a line: one site cannot
tell a flow that another loss has removed from an open far end.

**Failed attempt.** At first only the newest table said what is a supply, and the original case failed in one of two runs. By
reading, a snapshot from just after the loss made the import a line.

**Test.** `VotingTest.AnUnrelatedEventHidesVanishedPowerOnlyOfALine`, whose line case is an expected failure, and
`DetectorTest.ASupplyStaysOneInATableThatHasNoPowerForIt`.

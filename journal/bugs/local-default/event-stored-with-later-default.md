# An event on the local default was stored with a later default's entry

**Found by** an independent tester of storage (a model). The field was cut off, an event tripped 30 feeders, and a gain was
changed. The history showed an entry of 15.

**Cause.** The entry came from the default that was current at the commit.

**Fix.** A detector without a usable version names the default of its newest one. If it has none, the default in force at the
detection is taken.

**Cost.** None measured.

**Tests.** `ReplicatedState.EventOnTheLocalDefaultKeepsTheOneThatTheFieldHeld`,
`DetectorTest.FetchesTheDefaultAgainAfterAKeyRotationAndNamesItInAnEvent`.

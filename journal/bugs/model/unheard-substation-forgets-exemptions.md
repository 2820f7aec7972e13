# A substation stopped reporting its lost exemptions before it was heard

**Found by** an independent tester (a model).

**Effect.** After a restore from a backup, a substation that reached only the detectors for 75 s lost six protections and four inhibits, and a loss opened those feeders.

**Cause.** It reported the replaced default for 60 heartbeats, heard or not.

**Fix.** It journals the exemptions that each of its last eight replacements dropped, and reports them until a later default has them. The leader already ignores those that its history shows as lifted.
Counting only heard heartbeats was rejected: hearing a controller proves neither that the controller hears the substation, nor that it leads.

A tester of the fix (a model) saw that an interim default keeps a lifted exemption under a later time, so that it would return once the history had pruned that default. The leader now ignores a
default that 32 stored ones have followed (`AreNotTakenFromADefaultThatHasExpired`).

**Cost.** An exemption that was both set and lifted after the backup also returns, which is the safe side.

**Test.** `ReportsDroppedExemptionsUntilALaterDefaultHasThem`. It replaces a test that asserted the limit of 60.

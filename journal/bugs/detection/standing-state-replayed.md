# A replay of a long-standing GOOSE state was accepted

**Found by** an independent tester of an earlier fix (a model). One replayed frame showed a shed feeder as closed, so no restoration closed it.

**Cause.** The replay window ignores a state whose time is a minute from its receipt, because a reset clock repeats its times. A state that has merely stood for long looks the same.

**Fix.** The window adds that state when its successor has the right time, unless it is over 90 days older.

**Test.** `SubscriberTest.RefusesAReplayOfAStateThatWasOldAtItsFirstReceipt`.

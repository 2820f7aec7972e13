# A make-up was repeated after its targets had opened

**Found by** reading the code, while a seed of the simulator was diagnosed. That seed had [another cause](../../leads.md#undiagnosed-seeds).

**How it showed.** In a test, five of eight failed targets opened after the order for their replacement, whose first copies were lost. Its repeats took the shed to 582 MW, for an entry of 524.

**Cause.** An order was repeated whole for 1.5 s, whatever the targets that it replaced had done since.

**Fix.** Each repeat leaves out the smallest feeders, until they cover the load of the targets that have opened. It never falls under the failed load that is still connected by more than 5% and one feeder.
Ending the whole order was the other option, but then one slow breaker would delay the replacement of a dead zone.

**Test.** `Makeup.RepeatedOrderLeavesOutTheTargetsThatHaveOpenedSinceItsPlan`.

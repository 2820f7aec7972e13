# Returned substations shed nothing although the rest did not suffice

**Found by** an independent tester of the fixes (a model).

**How it showed.** 16 of 20 substations were down at the last table, and returned after the controllers had stopped. The default shed
176 of 350 MW, and the frequency fell to 48.4 to 48.7 Hz.

**Cause.** A table removes a silent substation's share for any size of loss.

**Fix.** The removed shares form a reserve for the depth beyond the remaining substations' load. A substation estimates that load from
the remaining stack and its own load level. A share that a zone's cap has removed is no reserve.

**Rejected by argument.** With the removed shares at the end of the stack, successive losses would rotate onto substations that are still dead.
A reserve that follows the summed loss would shed twice once crews have closed the earlier feeders.

**Cost.** `StackRange` has an appended member. If losses over 5 s apart exhaust the remaining shares, only the make-up reaches the reserve.

**Tests.** `LocalDefault.ReturnedSubstationsShedWhatTheRemainingSharesCannot` and `DefaultEngineTest.RemovedShareIsAReserveUnlessACapMayHaveRemovedIt`.

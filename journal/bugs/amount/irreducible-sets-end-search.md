# Sets that could not be reduced hid a larger excess

**Found by** a second reader of the search for excessive sets (a model). No run has shown it.

**How it showed.** In a drawn table, the triple with the largest entry was never offered for a trim, and the table still claimed all triples.

**Cause.** The search ended after 1,000 sets of one size that no trim could reduce. Feeders that are large against a cap or the safe surplus cause such sets, each above its limit by at most one feeder.
Any set behind them stayed unchecked, whatever its excess. Release 0.3 has the same rule.

**Fix.** After 1,000 such sets, the search goes on for the sets whose excess is above all of theirs. Stopping early therefore never makes the worst set worse.

**Rejected.** With no limit at all, a small cap on every contingency would try a trim for millions of sets, on one thread.

**Test.** `ExcessBoundTest.IrreducibleSetsDoNotHideALargerExcess`.

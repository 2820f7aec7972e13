# The restoration's reserve counted units that pick up no load

**Found by** an independent tester of the restoration fixes (a model).

**How it showed.** With an import out, 125 MW closed, and the only regulating unit needed 450 of its 340 MW.

**Cause.** The reserve summed the headroom of every unit in service, also of those with a participation of 0.

**Fix.** Only participating units count, as in the frequency model.

**Cost.** Three tests had restored with the largest supply out, beyond the real reserve. They now return it first.

**Test.** `RecloseCheckTest.HeadroomOfAUnitWithoutParticipationIsNoReserve`.

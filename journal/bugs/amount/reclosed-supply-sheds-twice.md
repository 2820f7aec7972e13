# A supply that tripped twice was shed for twice

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A 261 MW import had two faults 2 or 4 s apart, each with a successful reclose. Up to 474 MW were shed, and the frequency reached 51.77 Hz.

**Cause.** Each event adds the supply's loss, although the first shed is still a surplus.

**Not fixed.** If the generation has taken up the return, the second shed is needed. Only the frequency tells the cases apart. Detectors do not
measure it, and substations that each judged it would disagree on the entry. No fix was built:
any credit for the first shed that does not depend on the frequency would miss a needed second one.

**Test.** `RepeatedLossTest.ASupplyThatTripsAgainIntoItsOwnSurplusShedsNoMore` is expected to fail.

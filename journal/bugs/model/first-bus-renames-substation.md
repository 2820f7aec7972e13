# A changed case retired a substation whose first bus differed

**Found by** an independent tester (a model).

**Effect.** A new bus with a lower number retired the plant and added it again. Its unit's inhibit was lifted, and a disarmed line was armed. The same case with its buses in another order was refused.

**Cause.** An import names a substation after its first bus, and substations were matched by name alone.

**Fix.** An unmatched substation takes the name of the unmatched one in service with which it shares the most keys of buses. A MATPOWER case has no such keys, so there the commit still asks for an inventory, and the units are inhibited.

**Test.** `ASubstationKeepsItsIdIfItsFirstBusChanges`.

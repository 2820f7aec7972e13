# A restoration stayed failed although it had closed every feeder

**Found by** an independent tester of the clients' records (a model). A loss ended it 0.8 s before its table's activation, while its substations, which held the order, heard nothing.

**Cause.** The failed feeders of an ended restoration were final from 600 ms after the event, so that a later restoration would not complete it.

**Fix.** A close counts until any held order has expired, unless a later restoration of the zone can have caused it. A restoration in steps holds no order in any case.

**Test.** `Restorations.CloseByASubstationThatMissedTheEventIsReported`.

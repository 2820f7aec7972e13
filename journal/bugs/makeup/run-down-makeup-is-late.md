# The make-up for a run-down can come too late for the first stage

**Found by** a developer (a model), who repeated a tester's control run with mock equipment.

**How it showed.** A supply of 266 MW ran down over 20 s, with no fault. The table's shed varied between runs. With 209 MW the frequency fell to 48.76 and
48.78 Hz, and a stage tripped. With 238 MW it stayed above 49.2 Hz.

**Cause.** The make-up needs the entry less the remaining output, so it is complete only when the supply has gone. The governors must carry the
difference between the supply and the entry until then, although they have just backed off for the surplus.

**Not fixed.** No fix was built. An earlier make-up would also open feeders for a run-down that then stops.

**Tests.** `ReclosedLoadIsReplacedBeforeTheFirstStage` is expected to fail.

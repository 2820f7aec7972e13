# Without multicast, reinstated feeders tripped late

**Found by** an independent tester of the operator's tools (a model). After a rollback of the model, they tripped after 153 to 164 ms, with no alarm.

**Cause.** A detector's files give no substation for a retired feeder, but only an appended feeder listed the detectors for a reload.

**Fix.** A reinstated one does too. `NodeEquipment.UnicastDetectorNeedsTheRouteOfAReinstatedFeeder` failed without it.

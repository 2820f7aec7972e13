# Tables counted the load of breakers that did not close

**Found by** an independent tester of an earlier fix (a model). After a restoration had failed on 219 MW of locked-out breakers, a loss that needed no shed opened 24 MW.

**Cause.** A substation stops after four close commands, but the leader listed the feeders in every table for 120 s.

**Fix.** The heartbeat names the open feeders that get no further command, and their restoration. The leader lists neither those nor a feeder whose bay is silent.

**Failed attempt.** Giving up after five tables needs no message, but also ends a restoration that a substation could still execute.

**Cost.** The tables of the 8 s or so in which the commands repeat still count the load, since any command can succeed. A heartbeat names at most 32 feeders.

**Tests.** `RestorationModes.TablesStopCountingTheLoadOfBreakersThatDoNotClose` and `RestorationTest.BreakerIsReportedAfterItsLastCloseCommand`.

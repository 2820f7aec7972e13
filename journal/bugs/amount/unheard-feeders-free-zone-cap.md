# Shed feeders that were not heard used none of their zone's cap

**Found by** an independent tester of the clients' records (a model). A zone with a cap of 70 MW lost 100 MW after its substations had died during a restoration, and 105 MW after they were cut off during a manual shed.

**Cause.** A table counts such a feeder as load, since it may be closed. The cap counted only open feeders.

**Fix.** The table's snapshot marks it `may_be_shed`, and the cap counts it.

**Limit.** Orders do not count it, because a make-up must replace targets that the flows show to be closed.

**Test.** `RestorationModes.FeedersThatMayHaveStayedOpenKeepTheirShareOfTheZoneCap`.

# A substation that died at its reclose was not replaced

**Found** as the remainder of [an earlier fix](restoration-disables-silent-makeup.md), by its developer (a model).

**How it showed.** A substation died just after a table had listed one of its feeders for a reclose. The next event shed 51 MW of 111 MW, with no make-up.

**Cause.** A feeder that closes unseen hides a shed in the area's inflow. The make-up discarded the whole measurement, however small that feeder was.

**Fix.** It adds the most load that can have closed to the measured shed, and replaces the rest. That bound is twice the listed feeders' load, for cold-load pickup.

**Cost.** If the feeders did not close, the shed stays short by that bound. The flows cannot tell this from a close together with a partial shed.

**Tests.** `SilentRecloseTest.SubstationThatDiesAtItsRecloseIsReplaced` and `SubstationThatDiesAfterItsRecloseIsReplaced` failed without the fix.
`UnseenRecloseAtASubstationThatHasShedCausesNoMakeup` fails if the bound is 0.

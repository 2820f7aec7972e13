# Relief counted feeders as closed that had opened during a gap in the telemetry

**Found by** the simulator: `broad` seed 11, on commit 29aaae70.

**How it showed.** A controller resumed from a pause of 10 s, became the leader, and ordered relief 4.6 MW beyond the bound. The reduced case shed 74 MW for a bound of 47.

**Cause.** It had missed five events. The flows that showed the overload arrived before the positions of nine open feeders, so it counted 239 MW as shed, of 316.
The first guess, that it had used a version whose losses had returned, was wrong: both versions gave nearly the same bound.

**Fix.** A feeder whose position is still that from before a gap counts as shed, for up to 3.5 s after the gap.

**Cost.** After such a gap, relief can wait for one scan of the feeders.

**Test.** `Relief.PositionsFromBeforeAGapInTheTelemetryDoNotRaiseTheBound`.

# One stuck branch meter hid the load of a silent substation

**Found by** a rerun of a script by an independent tester of the fixes (a model).

**How it showed.** A dead substation's shed feeders were closed, and the meter of one of its lines read 0 MW. That line's loss shed 3 of 16.5 MW from a
`verified` entry, and left 103%.

**Cause.** A least-squares fit of the flows decides whether such feeders have closed, and one gross error outweighed all other branches.

**Fix.** The fit leaves out a flow that has moved against the direction of the reclose by over 15% of its rating. The rerun shed 16.5 MW and left 98%.

**Regression.** The first version had that limit in both directions, and so ignored a reclose of 1.7 times the nominal load. An independent
tester of the fixes (a model) found it, and `SilentRecloseOfMoreThanTheNominalLoadIsNoOutlier` keeps the case.

**Test.** `Telemetry.OneBranchThatReadsZeroDoesNotDecideASilentReclose`, which failed for three branches without the fix.

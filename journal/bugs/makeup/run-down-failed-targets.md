# Failed targets were not replaced during a slow run-down

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A supply ran down over 12 or 15 s, and one target substation was dead or its breakers were jammed. 145 to 158 MW of an entry of 212 to
244 MW opened: 48.66 Hz, and stages tripped.

**Cause.** A supply that still delivered power after 1 s counted as returned. The make-up followed a run-down only after an over-frequency reclose, which
the short shed prevented.

**Fix.** It also follows one while a target has not opened and the frequency is 0.05 Hz below nominal. What the flows have shown of a silent substation
is kept when the run-down outlasts the 16 s of baselines.

**Failed attempt.** With no further condition, a loss 45 s later revived an old event's make-up: focused seed 22 of the simulator showed 30 MW too much.

**Cost.** The replacements open in several steps, as the output falls. They end after 30 s, or at a later episode.

**Tests.** `FaultedRunDownMakeup.JammedTargetsAreReplaced` and `DeadTargetIsReplacedAfterALongRunDown`. Nothing may open in
`JammedTargetsAreNotReplacedIfOtherUnitsReplaceTheSupply`, `JammedTargetsAreNotReplacedIfTheRunDownStops` and `CompleteShedNeedsNone`.

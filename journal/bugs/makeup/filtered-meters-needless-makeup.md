# With filtered meters, a silent substation that has shed gets a make-up

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A target substation received the event, but its messages were lost. The MW meters had a filter of 0.3 or 0.6 s. The whole entry opened,
and a make-up added 30 to 61 MW, in 4 of 4 runs.

**Cause.** The balance of a silent area takes any flow from 400 ms after the event as settled. Two checks that see the same sample agree.

**Not fixed.** No fix was built. Waiting until the flows have settled takes up to 2 s, and would delay the replacement of every dead substation's
targets, which must precede the first stage. A sound fix needs each meter's lag as an error term, and the model does not have it.

**Tests.** `SilentTargetThatHasShedCausesNoneWithSlowMeters` is expected to fail. `SilentTargetThatHasShedCausesNoneWithFastMeters` is its control.

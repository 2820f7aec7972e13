# A restoration request disabled the make-up for a dead substation

**Found by** an independent tester of the core (a model).

**How it showed.** A substation died while one of its feeders waited for a restoration. Its 36 to 68 MW of the next entry were not replaced, and a stage tripped.

**Cause.** A feeder that closes unseen can hide a shed, so the make-up ignored the flows into such a substation. It did so for two minutes after any
request, although a feeder closes only if a table lists it.

**Fix.** It ignores them only if a table of the 10 s before the event has listed the feeder. Four reruns replaced the targets within 0.85 s, and tripped no stage.

Within those 10 s, see [the later fix](substation-dies-at-its-reclose.md).

**Test.** `SilentAreaTest.RestorationThatHasListedNoFeederDoesNotDisableTheMakeup`, which failed without the fix.

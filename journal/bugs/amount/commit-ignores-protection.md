# A model commit ignored `protected=yes`

**Found by** an independent tester of the operator's tools (a model). A feeder's protection had once been lifted in the settings. A committed register
marked it as protected again, the commit said nothing, and the feeder tripped.

**Cause.** Only a change of the model's own flag reached the settings, and that flag had stayed set.

**Fix.** Every feeder that a committed register protects is protected. An `inhibited` that the commit does not apply is named in a note.

**Cost.** An old register protects a feeder again whose protection was lifted since. The preview lists it.

**Test.** `ModelRequestTest.ARowProtectsAFeederWhoseProtectionWasLifted`.

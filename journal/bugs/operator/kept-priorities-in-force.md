# New priorities were in force while a table kept the old ones

**Found by** an independent tester of the record of requests (a model).

**How it showed.** The priorities were reversed just after a small event. The revision was `in_force`, and the next loss shed 448 MW in
the zone that was now last.

**Cause.** A table that covers a new event keeps its predecessor's priorities, so that a storm does not shed two sets of feeders. It
still carries the new revision, from which the state was derived.

**Fix.** The revision is `partial` until the usable tables also have its zone costs.

**Test.** `OrderSettings.PrioritiesThatAreInUseAfterAnEventChooseTheShed`.

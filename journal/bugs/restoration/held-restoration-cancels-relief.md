# A restoration that closed nothing cancelled withheld relief

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A line's 47 MW of relief were withheld. The ratings held a restoration, but the make-up stopped at 22 MW, and the branch stayed at 115%.

**Cause.** The decision of a restoration ended the make-up.

**Fix.** While load is deferred, a restoration ends the make-up only once one of the shed's feeders has closed. The element's return still ends it. The rerun shed 49 MW, and left 95%.

**Test.** `HeldRestorationDoesNotCancelWithheldRelief`.

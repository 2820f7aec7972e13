# The make-up stops while an overload remains

**Found by** the project's [review of the make-up](../../makeup-evidence.md). It is open.

**How it shows.** With a jammed target and 10% more load, a line's make-up ends at the entry's MW, and a branch stays at 106.8%.

**Cause.** The make-up keeps within the 5% bound of P5.

**Failed attempt.** For an event that no other overlaps, the make-up went on against a measured overload. An independent tester of the fixes (a model)
showed that an unrelated overload in another zone then doubled the shed, 33.9 MW for 17, and remained. The change also broke P5, so it was undone.

**A second attempt,** within P5, was for an overload after a verified entry has opened in full. The make-up could add 5% or one feeder. After a load step of 5%
it opened 3.8 MW on top of 11.9, 3.9 s after the event, and took the branch from 102.5% to 102.3%. That was not kept.

**Test.** `Makeup.OverloadThatNeedsMoreThanTheEntryIsRelieved`, expected to fail.

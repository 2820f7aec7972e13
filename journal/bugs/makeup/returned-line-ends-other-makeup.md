# A line's return ended the make-up for another line

**Found by** an independent tester of the trip path (a model).

**How it showed.** One line of a pair reclosed. The other's two jammed targets were not replaced, and a branch stayed at 115%.

**Cause.** The returned line's MW left the required amount, but its opened feeders still counted, which left no room for relief.

**Fix.** Against an overload, a make-up may shed up to the whole entry, with the part of the elements that have returned or are disarmed.

**Test.** `Makeup.LineThatReturnsDoesNotEndThatOfAnotherLine`.

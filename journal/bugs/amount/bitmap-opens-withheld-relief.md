# A substation without the table opened relief that the entry withholds

**Found by** an independent tester (a model).

**How it showed.** Two lines tripped 2 ms apart, with a budget for one. Substations that had missed the table opened 96 MW for an entry of 41 MW.

**Cause.** Only a substation that holds the table knew that the relief was in doubt, and waited for the events in flight. A bitmap opened at once.

**Fix.** A bitmap of relief in doubt states from how many events it was computed. A substation waits as one with the table does, and uses the bitmap only if it
knows no further event. Release 0.3 ignores the member.

**Options and wrong guesses.** A detector that withheld the bitmap for 85 ms would make every such trip late.

**Cost.** If an earlier event is in flight, such relief waits for the detector's next bitmap, which takes two path delays.

**Tests.** `SubstationStormTest.ReliefInABitmapWaitsForTheEventsThatCanWithholdIt`, `DetectorTest.BitmapStatesThatItsReliefIsInDoubt`.

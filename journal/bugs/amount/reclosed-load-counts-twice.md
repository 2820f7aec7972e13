# Reclosed load that opened again counted twice

**Found by** a tester of [an earlier fix](../restoration/run-down-reclose-not-replaced.md) (a model).

**How it showed.** The over-frequency reclose closed feeders during a run-down, and a second loss opened them. The first loss got no make-up: 48.75 Hz.

**Cause.** The make-up recognized such a reclose only while the feeder was closed. Once it was open again, it counted for its first trip and for the
second. The same held if a crew opened it.

**Fix.** The reclose is recognized in either position. The second opening counts only for its own demand, or as uncommanded load.

**Cost.** None is known. The replacement still needs a frequency 0.05 Hz below nominal.

**Tests.** `RunDownMakeup.ReclosedLoadThatASecondLossOpensCountsOnce` (537 of 746 MW) and `ReclosedLoadThatACrewOpensInPartCountsOnce` failed without the fix.
Nothing may open in `ReclosedLoadThatASecondLossOpensIsNotReplacedAtNominalFrequency` and `ReclosedLoadThatACrewOpensIsNotReplaced`.

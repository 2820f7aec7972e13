# The local default's rounding left the largest loss below the security limit

**Found by** a rerun of a script by an independent tester of the operator's tools (a model).

**How it showed.** With feeders of 25 MW, the default shed 100 MW for a 150 MW import that needs 125. It was `verified`, at 49.15 Hz against a limit of 49.2.

**Cause.** The default's headroom was reduced only until the frequency stayed halfway between the limit and the first under-frequency stage.

**Fix.** It is reduced until the largest single loss keeps the limit at every studied load, if any headroom does.

**Cost.** On such a grid, the default sheds more for every loss, by at most its earlier headroom.

**Test.** `LocalDefaultTest.RoundingKeepsTheLargestLossWithinTheSecurityLimit`.

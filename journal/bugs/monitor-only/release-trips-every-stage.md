# A release at a low frequency tripped every stage at once

**Found by** an independent tester (a model).

**How it showed.** The switch was set off 3 s after a blocked loss of 196 MW. About 700 MW opened within 100 ms.

**Cause.** The release cleared only `has_operated`, so the delay of each stage had expired already.

**Fix.** The release discards every pickup, and the stages pick up in turn as at a start. The same case opens 187 MW. The frequency loop likewise discards its blocked shed, which it would have taken for one with no effect; that part has no test.

**Cost.** A stage that is timing at the release starts its delay again.

**Test.** `MonitorOnlyTest.StagesPickUpInTurnAfterAReleaseAtALowFrequency`.

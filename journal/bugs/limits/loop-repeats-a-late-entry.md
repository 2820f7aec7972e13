# The frequency loop shed again for an entry that a stall had delayed

**Found by** a developer (a model), with seed 110 of the `overload` mix.

**How it showed.** The detectors were paused for 360 ms across three losses of 364 MW. The table shed 325 MW, and 13 ms later the frequency loop shed 163 MW more. Feeders were reclosed for over-frequency.

**Cause.** The loop allows each reported loss 90 ms without a shed. After a stall the fall had lasted four times as long, so the loop took the slope from before the entry's breakers opened for a deficit that remained.

**Fix.** The loop already ignores the slope from before its own shed. It now does the same for a live event whose first notice is over 125 ms late, if the reported losses are large enough to need a shed.

Three losses, or two, on 20 substations, with 32 runs for each pause. Each cell is before / after.

| paused | ms | the loop's MW | runs over 51 Hz | runs under 48.8 Hz |
| --- | --- | --- | --- | --- |
| detectors | 280 | 439 / 0 | 2 / 0 | 0 / 0 |
| detectors | 320 | 1,577 / 0 | 7 / 0 | 0 / 0 |
| detectors | 360 | 2,491 / 606 | 8 / 2 | 0 / 0 |
| detectors | 370 | 2,842 / 1,374 | 9 / 1 | 0 / 0 |
| detectors | 380 | 4,708 / 4,708 | 8 / 8 | 0 / 0 |
| substations | 320 | 740 / 0 | 3 / 0 | 0 / 0 |
| substations | 390 | 1,344 / 0 | 8 / 0 | 0 / 0 |

**What failed.** Waiting after every late report took 16 runs under the first stage, not 3, when the detectors were paused for 390 ms: that report expires on most paths, so the substations that had it waited for a shed
that did not come. A report that is sent in the last 28 ms of its life therefore changes nothing. Widening the envelope by the delay was not built, since it would hide a real deficit for seconds.

**Cost.** Without the surplus, the nadir after such a stall is up to 0.13 Hz lower. It stayed above the first stage.

**Test.** `FrequencyLoop.DoesNotRepeatAnEntryThatAStallHasDelayed`.

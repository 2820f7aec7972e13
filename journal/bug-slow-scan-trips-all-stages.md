# All stages that one slow scan crossed tripped together

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** With a 1 s scan and no detectors, losses of 231 to 395 MW shed 450 to 568 MW, and the frequency peaked at 52.9 to 53.8 Hz.

**Cause.** A rise restarts a stage's timer, but the timer ran out on retransmissions before any scan could show one.

**Fix.** With a scan of over 300 ms, stages within 300 ms of fall below the grid's first trip together, as a fast meter trips them. Each further one waits
two scans, since the first includes the fall before the trip. A rise blocks a stage until the next scan. Nothing waits 1.3 Hz below the first stage.

**Options**, in a one-bus model with a 1 s scan, stages of 122 MW and deficits of 213 to 335 MW. Each is the worst of four sets of scan phases.

| rule | nadir, Hz | peak, Hz |
| --- | --- | --- |
| as before, or only blocking after a rise | 47.7 | 55.0 |
| wait two scans from the stage's own pickup | 47.6 | 54.1 |
| wait in turn, 400 ms together, until the next scan would be under 47.5 Hz | 47.7 | 55.0 |
| wait in turn, 300 ms together, until the next scan would be under 47 Hz | 47.7 | 52.9 |
| **wait in turn, 300 ms together, until a scan is under 47.5 Hz** | 47.6 | 50.8 |

**Measured** on real daemons, once each: the same four losses shed 329 to 457 MW, and peaked at 51.33, 51.51, 51.51 and 51.78 Hz.
So a steep fall can still pass 51.5 Hz. The model shows that with a fast meter too, since no stage knows the deficit.

**Cost.** The measured nadirs were up to 0.22 Hz lower. In the model, with stages of 6% of the load, they were up to 0.3 Hz lower, and one fell from 47.6 to 47.4 Hz.

**Tests.** In `SlowMeterTest`: `StagesThatOneScanCrossesStopOnceTheDeficitIsCovered`, `WaitingStagesTripInTurnWhileTheFrequencyDoesNotRise` and `NoStageWaitsNearTheGeneratorsLimit`.
`ASteepFallTripsOnlyTheStagesThatItNeeds` is expected to fail.

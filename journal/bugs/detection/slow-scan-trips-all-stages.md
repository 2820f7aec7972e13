# All stages that one slow scan crossed tripped together

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** With a 1 s scan and no detectors, losses of 231 to 395 MW shed 450 to 568 MW, and the frequency peaked at 52.9 to 53.8 Hz.

**Cause.** A rise restarts a stage's timer, but the timer ran out on retransmissions before any scan could show one.

**Fix.** With a scan of over 300 ms, stages within 300 ms of fall below the grid's first trip together, as a fast meter trips them. Each further one waits
two scans, since the first includes the fall before the trip. A rise blocks a stage until the next scan. Nothing waits once the fall would be 1.3 Hz below the first stage within 500 ms.

**Options**, in a one-bus model with a 1 s scan, stages of 122 MW and deficits of 213 to 335 MW. Each is the worst of four sets of scan phases.

| rule | nadir, Hz | peak, Hz |
| --- | --- | --- |
| as before, or only blocking after a rise | 47.7 | 55.0 |
| wait two scans from the stage's own pickup | 47.6 | 54.1 |
| wait in turn, 400 ms together, until the next scan would be under 47.5 Hz | 47.7 | 55.0 |
| wait in turn, 300 ms together, until the next scan would be under 47 Hz | 47.7 | 52.9 |
| wait in turn, 300 ms together, until a scan is under 47.5 Hz | 47.6 | 50.8 |

**Failed attempt.** The last rule was built first. A second tester (a model) showed 47.34 Hz where the old relay held 47.61, and that a fast meter
with a coarse resolution counted as slow. The shortest interval of an excursion now counts. The 500 ms came from 600 random cases of the model, with scans of 0.5 and 1 s:

| rule | newly under 47.5 Hz | over 51.5 Hz |
| --- | --- | --- |
| as before | 0 | 174 |
| wait until a scan is under 47.5 Hz | 40 | 12 |
| **wait until the fall reaches 47.5 Hz within 500 ms** | 0 | 51 |

**Measured** on real daemons, once each: the four losses peaked at 51.51, 54.04, 52.59, 51.96 Hz, and the tester's case held 47.57 Hz.
So a steep fall still passes 51.5 Hz. The model shows that with a fast meter too, since no stage knows the deficit.

**Cost.** In the model, a nadir is up to 0.39 Hz lower. A stage also waits for upper ones that are open already: a third tester's case (a model) reaches 47.61 Hz, against 47.92 before.

**Tests.** `WaitingStagesStopAContinuingFallAboveTheGeneratorsLimit`, `FastMeterThatCrossesTheFirstStageSlowlyDelaysNoStage`, and in `SlowMeterTest`: `StagesThatOneScanCrossesStopOnceTheDeficitIsCovered`, `WaitingStagesTripInTurnWhileTheFrequencyDoesNotRise` and `NoStageWaitsNearTheGeneratorsLimit`.
`ASteepFallTripsOnlyTheStagesThatItNeeds` is expected to fail.

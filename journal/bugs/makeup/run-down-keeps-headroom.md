# A supply that was running down gave the headroom back

**Found by** an independent tester of the core (a model).

**How it showed.** A supply ran down over 5 s after its trip signal, and another tripped after 4.5 s. The two shed 130 MW for a
`verified` entry of 202 MW, and the frequency fell to 48.74 Hz.

**Cause.** The first event had shed for the whole output. The rest of it held the frequency up, so the next table saw no deficit.

**Fix.** For 30 s, the output of a supply that has not opened since its event, has stepped down in the last 2.4 s, and is under 90% of the reported power, counts as a
deficit in the predicted frequency. The power flow keeps the measured output.

**Failed attempt.** Without the recent step, a supply that had returned at a lower output counted too. A later storm then shed so much
that feeders were reclosed, in `makeup_during_a_local_restoration.toml`.

**Cost.** A second loss during a run-down is shed in full. A fall that is too slow to be a step between two reports does not count.

**Test.** `ShedBounds.SupplyThatIsStillRunningDownLeavesNoHeadroom`.

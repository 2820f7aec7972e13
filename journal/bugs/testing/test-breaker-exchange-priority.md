# A host's copy of the grid missed the other hosts' trips

**Found by** a developer (a model), when the test on several hosts failed twice on overloaded cores with under-frequency trips "above their stage".

**Cause, inferred from one run.** One host's frequency fell to 48.3 Hz, while the two others stayed above 49.1 Hz: it saw their breakers open about 0.8 s late.
The thread that exchanges the positions was an ordinary one, unlike the rest of the simulated grid.

**Fix.** It has the grid's real-time priority. There is no test of its own. A stall of its core at a loss can still fail the test.

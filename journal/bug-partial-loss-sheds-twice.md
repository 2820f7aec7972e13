# A partial loss and the later opening were both shed for in full

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A 200 ms loss signal took a 261 MW import to 60%, and its breaker opened 3.1 s later. 372 MW were shed.

**Cause.** The first event reports the whole power. A table from before it added the second event's 157 MW.

**Fix.** The detector follows the power after a loss. If it has fallen and not risen, the next event on such a table reports 1 kW, and substations
open only the first event's feeders that have been reclosed. The voting is unchanged.

**Rejected.** No second event: the over-frequency reclose returns part of the first shed, and the tester measured 48.79 Hz for that case. A longer
suspension had also hidden the loss of the rest after a restoration.

**Failed attempt.** The first version opened only the feeders that a crew had closed, and the original case reached 48.79 Hz. It now ends with the
entry's 210 to 215 MW open, above 49.0 Hz.

**Limits.** The local default has no rule to open reclosed feeders again, so it still gets the full report. A later table sizes the second shed
from its own snapshot: with the opening after 5 s, 289 MW stayed open, between 49.92 and 51.21 Hz.

**Tests.** `PartialLossTest` and `RepeatedLossTest`.

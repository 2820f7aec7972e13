# A supply that carried almost nothing was shed for by its nominal output

**Found by** an independent tester of the core (a model).

**How it showed.** An import tripped 450 ms after its closing, at 12 MW, and 218 MW were shed. On the local default, one that was opened at 2.4 MW shed 240 MW.

**Cause.** Unless the value had been above the pickup for 250 ms, the detector reported the value after the loss. That is exactly 0, which means a failed meter.

**Fix.** It reports the largest recent value then. A value that is still 0 within one scan of a closing counts as `dropout_mw`: the grid was balanced without the element a moment before.

**Rejected.** Believing every 0 would let a stuck meter prevent a shed.

**Tests.** `LostPowerTest`.

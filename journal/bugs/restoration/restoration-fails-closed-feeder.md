# A restoration listed feeders that it had closed as failed

**Found by** an independent tester of the clients (a model).

**How it showed.** The uplinks failed for 11 s just before a close order, and an event occurred meanwhile. All 25 feeders had closed, but up to 13 stayed in `failed_feeders`.

**Cause.** A feeder failed as soon as its substation was heard again, on its own position from before the outage. The event had ended the restoration, so that verdict was final.

**Fix.** A feeder stays unconfirmed until its own point has reported since the substation's telemetry resumed.

**Test.** `Restorations.FeederWhosePositionIsFromBeforeAnOutageHasNotFailed` failed without the fix.

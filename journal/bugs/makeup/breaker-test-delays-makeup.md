# A breaker test delayed the relief of an overload

**Found by** the deterministic simulator, with focused seed 97000048.

**How it showed.** A lost line's breaker closed for 1 s with no power. The make-up for an overload came 2.3 s later than without that test.

**Cause.** That make-up waits until no breaker has moved for 1.6 s, since a mix of old and new positions can show an overload that is none. Every change
of position restarted the wait, even one that cannot change a flow.

**Fix.** A switching does not count while another breaker of its element has been open since before it. A close is ignored only while it carries no power, and once
that other breaker has been reported open after it, since the element may have returned.

**Cost.** A close still delays the make-up until that report, for up to one telemetry period. Any switching that can move power still restarts the wait.

**Tests.** `OverloadMakeup.BreakerTestDoesNotDelayTheReliefOfAnOverload` failed without the fix. Nothing may open in `LineThatReturnsAfterItsBreakerTestGetsNoMakeup`.

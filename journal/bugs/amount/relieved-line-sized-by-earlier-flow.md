# The default sized a relieved line by its earlier flow

**Found by** an independent tester of the fixes (a model). It was a regression of [the fix for faults](fault-reduces-line-relief.md).

**How it showed.** A line tripped 0.6 s after an import whose shed had relieved it. The default opened 12 MW that were not needed.

**Cause.** Every fall of the flow in the last 750 ms was taken for a fault.

**Fix.** The change in the 400 ms after another element's event counts as real. A fall before or after that interval is still taken for a fault.

**Regression,** found by another independent tester (a model). The recovery from the other element's fault was added to the flow from before
that fault: 64 MW for 36.5. The result now lies between the flows before and after the interval.

**Limit.** Within 500 ms of the other event, the earlier flow is kept. A fault that trips one element at once, and the line by backup
protection, gives the same readings, and too little relief is the worse error.

**Cost.** A fault that is first scanned in that interval reduces the relief if the line opens over 500 ms after the other event.

**Tests.** `DefaultCascadeTest`. `ALineReportsTheFlowThatAShedHasJustLeft` is expected to fail.

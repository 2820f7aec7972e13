# A table was computed from a backlog of telemetry

**Found by** an independent tester of the record (a model). After a first fix, it showed once more on an overloaded host.

**How it showed.** All controllers were paused for 10 s, and a unit tripped meanwhile. The next loss shed 110 of 237 MW from a `verified`
entry, and the frequency fell to 48.77 Hz. With the telemetry threads at nice 19 on a busy core, that repeated in 6 of 6 runs with a loss within 5 s of the resumption.

**Cause.** A sample counted as heard when it was stored. The first fix waited for one second after a pause, but a slow host was then still reading
datagrams from before the loss. The table had the old frequency, and granted the headroom again.

**Fix.** The kernel's receive timestamps tell how far each plane's queue has been read. A controller that is over 600 ms behind hears no substation,
so it computes no table, and yields to a peer that keeps up. In three such runs the loss used the local default: 222 MW, and at least 49.21 Hz.

**A false lead.** The script also printed that all ten targets of a `verified` entry were open. No table was active then, so it had asked for version 0,
whose what-if describes the grid model. The substations passed over those feeders, and shed 239 MW.

**Options not built.** The samples' own dates can be 3 s old on a healthy meter. The time since the socket was last empty overstates the delay in a flood.

**Cost.** A timestamp for each datagram. If every controller is too slow for the telemetry, the field uses its local default.

**Tests.** `Tables.NoTableIsComputedFromABacklogOfTelemetry`, `LeaderWithABacklogOfTelemetryYields` and
`TelemetryIngest.BatchIsNotCompleteWhileEarlierDatagramsAreQueued`. Each failed with its part of the fix disabled.

**Regression.** The fix [took a brief backlog for silence](brief-backlog-stops-tables.md).

**A wrong test.** `BatchIsNotCompleteWhileEarlierDatagramsAreQueued` failed in CI, and passed on a busy host. Linux enables receive timestamps asynchronously for the
first socket that asks, and dates earlier datagrams when they are read. A probe on an idle host confirmed that. The test now waits for them; its assertions are unchanged.

# The leader skipped a table after a burst of losses, with no fault

**Found by** a measurement of bursts at rated size (a model), and reproduced in the simulator.

**How it showed.** Two tables were 4.2 s apart. Release 0.3 did that in 5 of 32 simulated runs of seven bursts.

**Cause.** The leader skips a table if the frequency falls while a supply's site is unheard. It decided that once, 500 ms after the snapshot, and a site is unheard after 300 ms.
A substation reports every 250 ms, so one lost or slower datagram suffices, and the frequency still falls for seconds after known losses.

**Fix.** A scheduled table waits until the meter of each such supply shows its power again, and is skipped only at its activation time. The same 32 runs had no gap over 2.6 s.

**Rejected.** Waiting only until the site is heard. After a partition, a feeder's sample can arrive before the report of the loss.

**Cost.** Such a table can activate up to 500 ms late.

**Test.** `Handover.SupplyThatIsBrieflyUnheardAfterAKnownLossCostsNoTable`.

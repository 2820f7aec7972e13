# A make-up acted on a view that was about to change

**Found by** the deterministic simulator, on new seeds.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| focused 72000443 | 401 MW for an entry of 332 MW. | Paused detectors reported a loss 1 s late. The next episode had opened its targets, but was under 400 ms old, so its surplus did not count yet. | The make-up waits while an event is live that overtook a late report. |
| focused 72000402, broad 72000074 | 17 and 9 MW opened just after a crew had restored the grid. | Some of the closed breakers were heard before the others. | No episode is planned within 600 ms of a feeder's reclose. |

**Failed attempt.** I first kept the targets that the later episode had commanded as pending. The leader learns of those commands only
with their commit, and planned 36 MW before that.

**Cost.** Such a make-up comes up to 0.4 or 0.6 s later. A reclose within 1.2 s of the opening delays nothing.

**Tests.** `Handover.MakeupWaitsForTheNextEpisodeThatCommandedItsTargets` and the scenario `makeup_during_a_local_restoration`.

**Open.** Broad 73000047 still gets a needless make-up of 28 MW, and has no test. Under 60% packet loss, a crew recloses 0.8 s after the trips,
and a target whose trip was never confirmed is measured closed. From the records, the leader seems not to have heard of its opening.

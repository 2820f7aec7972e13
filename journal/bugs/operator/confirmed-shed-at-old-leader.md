# A confirmed shed opened other feeders during an upgrade

**Found by** an independent tester of the operating procedures (a model).

**How it showed.** An operator confirmed 30 MW of feeders at an upgraded controller. The leader ran release 0.2, and opened another feeder of 55 MW.

**Cause.** That release ignores `ShedManually::feeders`. Only restorations were guarded, and only against the leader at the time of the request.

**Fix.** The forwarder checks each copy against the leader that it goes to, and sends a rejection in its place.

**Cost.** Under such a leader, an operator can shed only by amount, with `--yes`.

**Test.** `FormatLevels.ConfirmedFeedersAreNotSentToALeaderThatWouldIgnoreThem`.

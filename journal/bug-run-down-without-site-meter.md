# Reclosed load was not replaced in a run-down if the supply's substation was down or had restarted

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** In a run-down of 15 or 20 s, the over-frequency reclose closed 47 to 102 MW that were never replaced: 48.64 Hz, and stages tripped.

**Cause.** After any gap in the supply's telemetry, every close counted as a restoration for good. And only the substation's meter could show a run-down.

**Fix.** The relays' value stands in for a silent meter. A gap no longer counts while current telemetry shows the run-down, since the supply has then not
returned.

**Cost.** The relays report every 900 ms, so a make-up that follows them is later.

**Tests.** `ReclosedLoadIsReplacedWhileTheSiteIsSilent` and `ReclosedLoadIsReplacedAfterTheSiteHasRestarted` failed without the fix. Nothing may open in
`SupplyThatRecoversWhileTheSiteIsSilentCausesNone` and `SupplyThatNoNodeMeasuresCausesNone`.

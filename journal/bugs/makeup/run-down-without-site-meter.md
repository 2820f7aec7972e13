# Reclosed load was not replaced in a run-down if the supply's substation was down or had restarted

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** In a run-down of 15 or 20 s, the over-frequency reclose closed 47 to 102 MW that were never replaced: 48.64 Hz, and stages tripped.

**Cause.** After any gap in the supply's telemetry, every close counted as a restoration for good. And only the substation's meter could show a run-down.

**Fix.** The relays' value stands in for a silent meter. A gap no longer counts while current telemetry shows the run-down, since the supply has then not
returned.

**Cost.** The relays report every 900 ms, so a make-up that follows them is later.

**Regression.** A tester of the fix (a model) read that the relays' point was not checked for a return. With the substation silent, a ramp of a supply that
had returned counted as a run-down, and reclosed load was shed again. The relays now show a run-down only if they date the closed position within 2.2 s of
the event: `RampOfAReturnedSupplyCausesNoneWhileTheSiteIsSilent`. A detector that restarts dates it later, so that run-down gets no make-up.

**Open.** An earlier return has the same date as a run-down: `RampAfterAFastReturnCausesNoneWhileTheSiteIsSilent` is expected to fail.

The same tester found that the relays do not stand in for a meter that sends invalid samples. Using them there would extend that needless shed to such
meters, so it is not fixed: `ReclosedLoadIsReplacedWhileTheMeterIsInvalid` is expected to fail.

With mock equipment, that tester reached 48.67 Hz in two more cases, for which no fix was tried. Load that recloses at a substation with no uplink is not
replaced: `LoadThatReclosesAtASilentSubstationIsReplaced` is expected to fail. Nor are the targets of a dead substation at the supply's own site:
`TargetsAtTheDeadSiteAreReplaced` is expected to fail.

**Tests.** `ReclosedLoadIsReplacedWhileTheSiteIsSilent` and `ReclosedLoadIsReplacedAfterTheSiteHasRestarted` failed without the fix. Nothing may open in
`SupplyThatRecoversWhileTheSiteIsSilentCausesNone` and `SupplyThatNoNodeMeasuresCausesNone`.

# A trip was stored with any reading of its meter

**Found by** an independent tester of the field's inputs (a model), once for a feeder and once for a unit.

**How it showed.** An event was stored with 1,000,100 MW for 125. A 50 MW unit that read 3,276.7 MW for its last 50 ms used up the cap on tripped generation,
so another plant's line tripped no unit 5 s later.

**Cause.** A substation does not know its units' sizes, and records what the meter reads. Only the estimator of feeders bounded that value.

**Fix.** The controller screens it where it arrives and where it is stored. Above 2.5 times a feeder's nominal load, or 1.5 times a unit's capacity, the last screened telemetry or the nominal value replaces it.

**Options.** A bound in the substation needs each asset's size in its files, and would not cover a substation of the previous release.

**Test.** `ShedBounds.TripWithAnImpossibleReadingIsStoredWithTheScreenedLoad`.

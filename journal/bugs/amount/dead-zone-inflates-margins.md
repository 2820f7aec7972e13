# Meter noise in a zone with no load inflated every margin

**Found by** an independent tester of the tables (a model).

**How it showed.** A line's trip de-energized a 20 MW zone. Every zone then had a drift of 26 to 595%, 20 of 21 singles were alarmed, and an import's
loss shed 150 MW for 52. A shed that left only an idle feeder in a zone did the same.

**Cause.** A zone's drift was its change divided by its measured load, which was noise. The quartile and the common mean then gave that value to all zones,
whatever their size. The check for an outdated table had the same division.

**Fix.** A feeder that reads under 2% of its nominal load is left out. A change is a fraction of at least a tenth of the zone's nominal load. A zone with under a quarter of
the mean load counts towards the others only in proportion, which also keeps the real fluctuation of a very small zone inside it. The check for an outdated table has floors too.

**Options.** A floor alone leaves about 1% of drift from noise, and still spreads a small zone's real swings. A floor from the mean zone's load would understate a small zone's own drift.

**Cost.** A zone of which under a tenth is measured gets the drift of the others rather than its own.

**Tests.** `DriftTest.MeterNoiseOfAZoneWithNoLoadIsNoDrift`, `FluctuationOfAVerySmallZoneStaysInThatZone` and `MeterNoiseOfAZoneWithNoLoadIsNoDeviation`.

# The local default filled its shares with in-fault readings

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** With the controllers down, a 100 ms short circuit halved one zone's load and then tripped a supply of 266 MW. The default opened 358 MW, against 234 MW
without the dip. Only the over-frequency reclose kept the frequency under 51.5 Hz.

**Cause.** A substation screened only rises of a feeder's load. It counted each feeder at its reading in the fault, and so opened more of them.

**Fix.** It samples each load every 750 ms. A reading that is over 10% below the larger of the last two samples counts as that sample for 750 ms, in the selection and in the record of a trip by a table or the default.
A reading of 0 or less is believed at once, since opening such a feeder sheds nothing.

**Option not built.** The peak of a window would bias every load upwards by the meter's noise.

**Cost.** For 750 ms and one scan after a real fall of a feeder's load, the default and such a record overrate it. A table's loads are up to 3.4 s old.

**First attempt.** It used only the older sample, and changed every trip's record. A tester of the fix (a model) put a first dip into that sample, as a failed reclose does, and got up to 352 MW.
The same tester had a trip stored with 15.2 MW for a load that had really fallen to 4.6 MW. Other causes than those two now record the last reading.
A real fall also counted only after up to 1.5 s, or three slow scans, which left a line at 100.3%. The time now runs from the first low reading.
A second tester (a model) saw that a dip just after such a fall was then believed at once. A lasting fall now replaces the samples: `DipAfterALastingFallOpensNoMoreFeeders`.

**Tests.** `DefaultMakeupTest.LoadThatTheFaultHasDepressedOpensNoMoreFeeders`, `DipOfAFailedRecloseOpensNoMoreFeeders` and
`BreakerBankTest.OnlyAnEventsFirstTripRecordsTheLoadFromBeforeADip` each failed without its part of the fix. `LoadThatHasFallenForGoodOpensMoreFeeders` is the other side, and failed on the first attempt.

# A reordered sample counted as a reclose

**Found by** the deterministic simulator, broad seed 91000082.

**How it showed.** Two of four feeders that opened at one instant were replaced by a make-up: 171 MW for an entry of 141.

**Cause,** by reading the code. The store dropped only samples that were older than the last. A periodic sample with the same time as
an opening, which arrived after it, closed the feeder again. The make-up takes that for the bay's own recloser. Other changes had moved
the seed's schedule by then, so only the unit test confirms this.

**Fix.** For one path delay after a switching, a sample with the same time and the other position is dropped. The limit keeps a device
with a stopped clock working.

**Test.** `ReorderedSampleWithTheTimeOfAnOpeningIsNoReclose`.

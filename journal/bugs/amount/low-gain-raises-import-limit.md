# A gain below 1 raised the safe import limit

**Found by** a review of the code (a model).

**How it showed.** The published limit grew as the gain, and so the shed, fell.

**Cause.** The covered loss was divided by the gain.

**Fix.** Only a gain above 1 divides it, and with a lower one the limit is no higher than what the table has checked.

**Tests.** `SmallGrid.GainBelowOneDoesNotRaiseTheImportLimit`.

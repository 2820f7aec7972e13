# A later event lowered the local default's entry

**Found by** a reading of the code (by a model).

**How it showed.** An event's `added_entry_mw` could be negative.

**Cause.** The first event's amount was the prediction for peak load. One unpredicted feeder of the second turned the whole episode's into measured MW.

**Fix.** Each event adds the load of its own feeders.

**Test.** `EventSummary.ALaterEventNeverLowersTheDefaultsEntry`.

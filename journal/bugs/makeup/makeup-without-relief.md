# A make-up for a line shed load that gave no relief

**Found by** an independent tester of the shed's amount (a model).

**How it showed.** With a zone's breakers jammed, 30 MW opened in another zone, and took the overload from 108.4% to 108.1%.

**Cause.** The search filled up the entry's MW with any harmless feeder.

**Fix.** Without a loss of supply, only a feeder that relieves a loaded branch is chosen.

**Cost.** Such a shed can stay more than 5% below its entry, and then raises `shed_incomplete`.

**Test.** `Makeup.ShedsNoFeederThatGivesALineNoRelief` in `tests/arming`.

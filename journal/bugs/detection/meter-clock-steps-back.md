# A meter's clock that stepped back silenced its points

**Found by** an independent tester of the core (a model).

**How it showed.** The bays' clocks stepped back by an hour. The controllers dropped their samples, and jammed targets got no make-up: 42 of 82 MW, and 48.76 Hz.

**Cause.** A substation translated all times by the newest one that any of its meters had ever sent.

**Fix.** A point whose time still changes, over 10 s behind that one, is dated by the arrival of the change.

**Rejected.** Dating every point by its arrival would pass a delayed meter as current.

**Limit.** A meter that stays 3 to 10 s behind the others cannot be told from a delayed one, and raises `telemetry_late`.

**Test.** `TrippedSubstationTest.AMeterWhoseClockStepsBackIsSentInTheSchemesTime`.

# A functional test that one substation reported was never stored

**Found by** an independent tester of storage (a model). A test ran during a cut between detectors and controllers. It was not
stored, and `unknown_event` still recurred a minute later.

**Cause.** One substation's word needs telemetry that shows the element open, which a test never has.

**Fix.** The committed order for the test counts as the second witness.

**Cost.** None measured.

**Tests.** `StoredHistory.OrderedTestThatOnlyOneSubstationReportsIsStored`.

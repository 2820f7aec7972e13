# An EMS server with no usable point stayed active

**Found** by an independent tester of the clients (a model).

**Symptom.** A server refused the interrogation but sent changed measurements. For 48 s no point was good beside an idle standby, and a line was left at 111%.

**Cause.** A server was judged by its measurements, but a sample also needs its position.

**Fix.** A transfer with no complete point fails two periods after its start or its last answer to an interrogation. Counting from the start alone would cut off a long interrogation, and two slow servers would alternate for ever. So a server that has yielded is tried again only after `stale_timeout_s`.

**Test.** `ServerWithNoCompletePointYieldsAfterTwoPeriods`.

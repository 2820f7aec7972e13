# Reports on the local default continued from a version that the field never had

**Found by** a rerun, on an overloaded host, of a script by an independent tester of the trip path (a model).

**How it showed.** The quorum was lost just after the leader had proposed the first table that covered a loss. For a second loss on the local default,
the remaining controllers reported nine feeders at live substations as `unreachable`. They predicted the start of the stack, so they omitted the dead substation near its end.

**Cause.** A controller without a leader also reads the tables in its log that are not known to be committed. The prediction took the newest as its base, while the
substations continued from the one before.

**Fix.** It ignores such a version unless a field node has reported it or a later one.

**Remainder.** If a later leader commits that version, the stored prediction has it as its base: the log does not say which version the field held.
That was read from the code, and not reproduced.

**Test.** `Reports.TargetsOnTheDefaultIgnoreAnUncommittedVersion`.

# A later command completed a failed one

**Found by** an independent tester of the clients' record (a model).

**How it showed.** A failed manual shed became `completed`, and lost its alarm, when a later shed opened the same feeders. An ended
restoration did the same, and a restoration counted targets that had never opened.

**Cause.** For 120 s, any change of position counted as late evidence for the command.

**Fix.** A feeder that is shown to have failed stays so, unless the command's own confirmation arrives. A restoration lists no target that
is not known to have opened, and names those in its message.

**Cost.** If such a target did open behind a partition, it needs another restoration once its substation is heard.

**Tests.** `Restorations.LaterShedDoesNotCompleteAFailedOne`, `LaterRestorationDoesNotCompleteACancelledOne` and
`TargetThatIsNotKnownToHaveOpenedIsNotOrdered`.

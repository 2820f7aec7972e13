# A reconnected controller reported every contingency unprotected

**Found by** an independent tester of the clients (a model).

**How it showed.** For about a second after a follower's 6 s network outage, IEC 104 and `/zones` gave 20 unprotected contingencies and an import limit of
267 MW, with good quality. The true values were none and 1,424 MW.

**Cause.** The controller had caught up with its peers before the next heartbeats arrived. Only a start or a pause gave it time to hear the field.

**Fix.** So does the first contact with a peer after it had none, if most detectors are silent.

That corrected `/zones`, but IEC 104 was still wrong after 2 of 4 outages, because it read a flag that changes only with the alarms. It now reads the API's flag too:
`AnUnknownFieldIsInvalidBeforeTheAlarmsAreUpdated`.

**Cost.** If the detectors really are silent then, its reads of the protection state wait for up to 4 s.

**Test.** `Alarms.ReconnectedControllerDoesNotTakeTheFieldForSilent`.

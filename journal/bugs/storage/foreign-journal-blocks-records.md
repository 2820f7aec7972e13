# Another node's journal blocked all records

**Found by** an independent tester (a model).

**Effect.** A substation that started with a copy of another's data directory never had a trip stored again, with no alarm.

**Cause.** The directory named no node. The foreign trip then joined every confirmation, and the controllers dropped each as a whole.

**Fix.** A field node marks its directory, and refuses another's. The controllers drop only the items that the sender does not own, which also covers a directory from before the mark.

**Tests.** `FieldNodeRefusesAnotherNodesDataDirectory`, `AnothersTripInAConfirmationDoesNotKeepTheOwnTripOut`.

# After a restore, a new substation never joined

**Found by** an independent tester of the operator's tools (a model). Nodes had files of model revision 4, and a backup of revision 0 was restored. A
substation was added as revision 2. `model status` listed no reload, so no controller learned its key.

**Cause.** Files of a later revision were assumed to have every route, but a restore uses revision numbers again.

**Fix.** A controller or detector with files of a revision that the history does not have needs a reload, and raises `model_outdated` until then.

**Test.** `ModelChange.FilesOfARevisionThatARestoreHasLostNeedAReload`.

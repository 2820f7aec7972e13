# Released formats were changed in place

**Found by** a developer (a model), who compared every serialized structure with release 0.3 before this one.

**Effect.** The packed layout and the units of pairs had reused the section versions 4, 5 and 2 of format level 1. No table that release 0.3 had stored could be decoded, and a
substation of that release could read no table of a new leader. Compressed log entries, `RecordTrace`, `SetMonitorOnly`, a restoration's selected feeders and the under-frequency reserve were
allowed at level 1 too: an old controller would have stopped at them, or dropped the member and restored every feeder.

**Cause.** The work was written while level 1 was unreleased, and the upgrade tests used only release 0.2.

**Fix.** Level 2. The sections of level 1 have their released layout again, and the packed ones are versions 6, 7 and 3. `ComputeOptions` has the level in place of a flag. Everything above, the closings and
the extended push wait for level 2.

**Cost.** Until the upgrade finishes, field nodes decode tables as slowly as in release 0.3, and pairs that need further units are alarmed. The tests build a second earlier release.

**Tests.** `ReleasedSections.*` has sections that release 0.3 encoded. `tests/upgrade` runs each rolling upgrade from both releases, and opens the recorded data of all three.

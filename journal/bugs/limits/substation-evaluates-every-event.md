# A substation evaluated every live event for each notice

**Found by** a study of the system at its limits (a model).

**How it showed.** In a storm of 100 losses in 2 s, one substation needed up to 237 ms for each further loss, so its trips were late on any computer.

**Cause.** Each notice and timer evaluated every prefix of every live event, and chose the version of each again.

**Fix.** An evaluation is repeated only when an input changes: see [storm-notices.md](../../storm-notices.md). The same loss takes 0.16 ms.

**Cost.** About 50 KB for each table that a substation holds.

**Tests.** `NoticeWorkTest.*` counts the evaluations. `EventLogCache.*` compares the cached choices with fresh ones.

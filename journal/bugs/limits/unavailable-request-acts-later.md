# A restoration closed feeders 43 s after its 503

**Found by** an independent tester of consensus and history (a model).

**How it showed.** With full disks on a majority and `no_quorum` raised, a restoration was answered with 503. Its feeders closed once space was freed. A change of the settings did the same.

**Cause.** The leader appended the request although nothing committed. An entry cannot be withdrawn, and the time limit applied only before the append.

**Fix.**

- The leader appends a request only after an empty entry, the barrier, has committed, and within 4 s of the request. That also covers a full disk that no write has found yet.
- Sheds, tests and restorations skip the barrier while the disks work, because they expire. A restoration now stops unless the leader's first assessment, which follows its commit, is stored within 5 s.

**Rejected.** Refusing only under the alarm leaves its first 3 s, and the time until the next write. Expiring an entry when it is applied needs the time of its commit, which no replica knows. A second entry that confirms the first has the same gap as the barrier, and needs a format.

**What remains.** If the quorum ends between the barrier's commit and the next, a change of the settings can commit after its 503, which says that the outcome is unknown.

**Cost.** One more commit for a change of the settings, the model or the monitor-only switch. A request waits for a leader for 4 s instead of 5.

**Tests.** `LateRequests.*`.

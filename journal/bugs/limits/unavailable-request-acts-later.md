# A restoration closed feeders 43 s after its 503

**Found by** an independent tester of consensus and history (a model).

**How it showed.** With full disks on a majority and `no_quorum` raised, a restoration was answered with 503. Its feeders closed once space was freed. A change of the settings did the same.

**Cause.** The leader appended the request although nothing committed. An entry cannot be withdrawn, and the time limit applied only before the append.

**Fix.**

- While a majority's disks are faulty, the leader appends a request only after an empty entry, the barrier, has committed. Slow disks pass that, and full ones do not.
- It decides a request only within 4 s, so that the commit precedes the 503.
- A restoration stops unless the leader's first assessment, which follows its commit, is stored within 5 s. A shed and a test already expired by themselves.

**Rejected.** Expiring an entry when it is applied needs the time of its commit, which no replica knows. A barrier before every change of the settings also covers a full disk that no write has found yet.
It worked, but delays every inhibit by a commit, and still leaves the time between the two commits.

**What remains.** A change of the settings, the model or the switch whose own commit is the first to fail can commit after its 503, which says that the outcome is unknown.

**Cost.** A request waits for a leader for 4 s instead of 5, and on slow disks for one more commit.

**Tests.** `LateRequests.*`.

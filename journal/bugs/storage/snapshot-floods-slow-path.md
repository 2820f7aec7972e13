# A snapshot flooded a slow path between controllers

**Found by** a review of the code. A transfer was sent at 150 Mbit/s whatever the path could carry, so statuses and tables shared
a full queue with it.

**Cause.** The stream had only a fixed window of 2 MB.

**Fix.** A backlog above 1 MB gets a congestion window, which is paced over the round trip. It halves when the round trip grows by
25 ms or over 30% of the fragments are lost. A first version without pacing still overflowed a short queue with a quarter of its
packets.

**Cost.** A long transfer takes about ten round trips to reach full speed. On a simulated 10 Mbit/s path, 10 MB take 8 to 10 s,
and no status gap exceeds 90 ms.

**Tests.** `tests/raft/link_test.cpp`.

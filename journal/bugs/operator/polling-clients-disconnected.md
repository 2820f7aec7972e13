# The API closed the connections of polling clients under load

**Found by** a developer (a model), when `test_600_polling_clients_are_all_served` failed once.

**How it showed.** With the cluster and the clients on two busy cores, the test failed in 3 of 3 runs with "Remote end closed connection without response".

**Cause.** The idle timeout was 5 s, and the test's 600 threads can delay each other for longer, so a request crossed the close. The timeouts also
counted the time that a connection waited for the server's own CPU quota.

**Fix.** Only the waits for the client count, and the idle timeout is 60 s. The first change alone did not cure the test; with both it
passed 3 of 3 runs, in 43 to 52 s. On one core it still failed, with most of the CPU in the Python client. The test now lengthens Python's
thread switch interval, and passes in 20 s on one core.

**Cost.** Idle connections keep their threads for longer. At the limit, the longest waiting one is still closed.

**Test.** `test_a_client_that_polls_every_6_s_keeps_its_connection`.

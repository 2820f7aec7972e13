# The API closed the connections of polling clients under load

**Found by** a developer (a model), when `test_600_polling_clients_are_all_served` failed once.

**How it showed.** With the cluster and the clients on one core, the test failed with "Remote end closed connection without response".

**Cause.** The idle timeout was 5 s, and 600 TLS handshakes take longer than that, so a request crossed the close. The timeouts also
counted the time that a connection waited for the server's own CPU quota.

**Fix.** Only the waits for the client count, and the idle timeout is 60 s. The first change alone did not cure the test.

**Cost.** Idle connections keep their threads for longer. At the limit, the longest waiting one is still closed.

**Test.** `test_a_client_that_polls_every_6_s_keeps_its_connection`.

# A failover passed off 40 s old EMS values as current

**Found** by an independent tester of the clients (a model).

**Symptom.** Two servers with one backlog alternated, and each interrogation was believed.

**Cause.** The time until which a value is late belonged to the connection.

**Fix.** The next active connection inherits it. A timely standby pays up to three periods for each value that was late and for which it sends no time tag.

**Test.** `FailoverDoesNotPassOffTheValuesOfTwoLateServers`.

# A functional test passed although no command was sent

**Found by** an independent tester of the field interfaces (a model), with mock devices.

**How it showed.** `rasctl test` passed for a substation with no test publication, and failed sends raised no alarm.

**Cause.** The substation confirmed a test command when it had decided on it.

**Fix.** The confirmation is withdrawn unless the command is mapped, has left the host, and its bay is heard. Failed sends raise
`station_lan_failure`.

**Test.** `StationLanTest.AnUnmappedCommandOrAFailedSendIsNoDelivery`.

# Trips were lost, late or stale on the station LAN

**Found by** an independent tester of the field interfaces (a model), with mock devices.

**How it showed.** A recreated interface was never used again. A short outage made a trip late, and a unicast trip could arrive
after its expiry. A lost under-frequency trip was not repeated, datagrams over 1,536 bytes were cut, and a stop left a command
asserted.

**Cause.** Sockets were bound once, retransmissions backed off whatever the breaker did, and the kernel queued datagrams while it
waited for ARP.

**Fix.** Sockets follow interface changes. A command repeats at the shortest interval until its breaker moves, is not sent to an
unresolved next hop, and has a time-to-live that ends with it. A stage operates again if its breaker stays closed. A stopping
daemon withdraws its commands.

**Cost.** Up to 50 messages for each command, and a stop takes up to the life of a command.

**Test.** `test_a_recreated_interface_is_used_again`, `CommandPublisherTest.RepeatsWithoutBackoffWhileTheBreakerStaysClosed` and
`SubstationTest.UnderfrequencyTripIsRepeatedWhileTheBreakerStaysClosed`.

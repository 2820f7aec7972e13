# Each expired notice of a storm prompted a time request

**Found by** a developer (a model), reading the code after storms of 100 losses had congested the emulator for 8 s.

**How it showed.** Nothing was wrong but the time that the congestion lasted. See [overloads](../../overloads.md) for the measurements.

**Cause.** A node that gets an unknown event after its life suspects its own time, and sends a heartbeat with a time request at once. In a congested network that holds for every loss at every node.
Each request is ten datagrams and ten replies, so at rated size 100 late losses could add 3 million to the queues that had delayed them.

**Fix.** Expired notices prompt at most one request a second. The first is still immediate.

**Test.** `SubstationTest.StormOfExpiredEventsPromptsOneTimeRequest`.

# A controller on an empty disk used a version number again

**Found by** an independent tester of storage (a model). After a restart of the only controller on an empty disk, version 1 was
committed while the field held version 8, in 3 of 4 runs.

**Cause.** Only heartbeats tell a controller the field's versions, and its first table could start before one came.

**Fix.** A controller computes nothing until field nodes have answered its time requests for 300 ms. Each request now names the
highest version that it knows, and a node with a higher one sends a heartbeat at once.

**Cost.** Up to four heartbeats a second from a node while such a controller starts.

**Tests.** `DetectorTest.TellsItsVersionAtOnceToAControllerThatKnowsOnlyLowerOnes`.

# Queued round trips were taken for a wrong clock

**Found by** an independent tester (a model).

**How it showed.** After the controllers, or one detector, had been short of CPU, holds ended early and two losses across a change of table used two versions:
798 MW for an entry of 691.

**Cause.** A round trip included the time that its request and its reply waited in a socket or behind the controller's sender. The bound on a clock assumes
that no path exceeds `max_delay`, so that wait became a proven error, which was doubled and taken from the hold.

**Fix.** Each shell advances a message's timestamps by the time that it has waited, from the kernel's timestamp of its arrival. The controller's sender does so
again as it seals a reply. The echo carries the correction, so no format changes and a node of release 0.3 gains too. A confirmation's date is advanced
likewise: one that had waited for 500 ms was dropped as misdated.

A queue in the network cannot be measured. So a slower round trip that contains its path's earlier one does not replace it, until the path has stayed
slower for 1 s for each millisecond. One that no two paths explain limits no path.

**Options and wrong guesses.** A second timestamp in the reply, as in NTP, needs a new member and helps no old node. The filter alone fails for a node that is
starved from its start, or for minutes.

**Cost.** A clock that drifts just as all of its paths become slower is noticed later, by that time. The sender's thread has its own keys.

**Tests.** `NodeClock.QueuedRoundTripsShortenNoHold`, `NodeClock.FirstRoundTripsThatNoPathsExplainShortenNoHold`.

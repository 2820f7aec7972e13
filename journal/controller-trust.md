# What a controller believes

## A substation's word for an event

Confirmations carry their events, so that a controller that no detector reached can still report.
Believing them would let one stolen key store an event with a high operation count. Every later
table would cover it, and the substations would then ignore that contingency's real events.

| option | problem |
| --- | --- |
| Believe detectors only | Trips are never acknowledged if both detectors die after sending. |
| Have substations forward the detector's signed notice | It nearly fills a datagram, and costs a signature check each. |
| **Two substations with the same record, or one and the relay's operation count** | Chosen. |

The count of witnesses also settles which copy of an event is stored, since a controller may have
heard other copies than the substations did. Only notices that a detector signed are repeated.

## A leader that hears too little

Consensus elects on the links between controllers, and knows nothing of telemetry. A leader cut off
from the substations would commit tables that arm nothing, and the substations would fetch them from
the followers. That is worse than no table. Having followers send their tables to the leader would
multiply the computation by five. Instead each follower reports how many substations it hears, and a
leader that hears 10% fewer stops proposing and steps down.

Below 25% no table is computed at all, since the local defaults are the safer choice if the silence
is one-way. At first this raised no alarm until the table expired, and an event 7.5 s after the loss
of 80% of the substations shed 71 of 525 MW unannounced. It now raises `shortfall` at once.

## "Degraded" after an outage of all controllers

A table does not arm a degraded substation, and counts on its local default. After 10 s without
controllers every substation is degraded, so the first new table would arm none of them, and on
receiving it each would stop using its default. The flag is believed only if it was sent while a
version was active.

## Which feeders a restoration closes

Closing every open feeder would also close one that is open for maintenance. Closing the confirmed
trips alone would miss a substation that died before journalling. The ledger holds the targets and
the confirmed trips, and drops a feeder when telemetry shows it closed. It stores times and not
flags, so a confirmation that arrives after the reclose changes nothing.

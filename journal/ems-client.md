# Telemetry from the EMS

## Problem

`rasctl init` needed a node at every substation, 1,200 at rated size, before a pilot could compute one table. A utility's EMS already has every load, flow and position.
But it scans in seconds, reports by exception, and queues events while a master is away, whereas the controller's screening assumes four dated samples a second.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| The protocol stack | The server's `LinkSession`, with 20 more lines for the controlling side. | lib60870 is GPL or commercial, and not in Debian 12. It serves as the independent peer. |
| Where the client runs | In each controller, so the EMS has no single gateway and followers check the leader with their own data. | A gateway node that speaks for other substations would need a key that can state any load. |
| A substation with no node | A flag in the model, so studies, the local default and every replica agree that its feeders cannot open. Its node counts as retired, which provisioning and rollout already handled. | Protecting its feeders: an operator could lift that, and arm a breaker that nothing can open. |
| The date of a value | The latest time at which the server must have known the state: its last frame, less the telemetry period. | The time tag, which most held values lack, and which makes a steady value seem late. The time of receipt, which claims a freshness that an EMS does not have. |
| Frozen values | Judged for the server as a whole, and for a point by its quality. | The rule for a node's meters, no bit-for-bit repeat for 5 s, distrusts every point that has a deadband. |
| Two servers | Both connected, one started. | Both started: in a redundancy group the second STARTDT stops the first. |
| The rate | Every point, every 250 ms. That is about 40,000 samples a second at rated size, under the nodes' 60,000. | Changes only, with a heartbeat for each substation: more code, for a cost that is already paid for. |

## Against lib60870

Three controllers read 42 points from two servers of lib60870 2.4.1, with time tags, on loopback. One run; the times are until the standby's values were all good.

| the active server | seconds |
| --- | --- |
| Is killed | 0.7 |
| Is paused | 2.4 |
| Marks every value not topical | 2.5 |
| Dates every value 30 s back | 2.6 |
| Repeats good values that never change | 10.2 |

The third and fourth took 9.5 s at first, because only the stale timeout covered them. A server with no good measurement now yields like a silent one.

With 2,400 substations, 20,908 points and 2,000 changes a second, every point was good 0.9 s after the controller's start. The client's thread took 1.7% of a core,
and the controller's own 5.4%. That was one run on a busy host, with no table computed.

## Late values

A server can answer an interrogation first and send its queued events afterwards, so an old event can overwrite a current value. Ignoring every event from before the
interrogation fixes that, but then a server that is always 30 s late is believed, since its answers carry no tags. A late tag therefore makes the point invalid for three periods,
whatever an interrogation says meanwhile, and another interrogation follows. A server that stays late keeps its changing points invalid.

I first gave each new connection the stale timeout as a grace period. Two frozen servers would then alternate, and be believed for 10 s each. A server that was stale must now show a change first.

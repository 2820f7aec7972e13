# Encoding, authentication and the field daemon's threads

## Encoding

| option | why not, or why |
| --- | --- |
| FlatBuffers | Fixed-width fields and offsets, in a datagram that must also hold a 750-byte bitmap. The state machines would need the generated object types or a second set of structs. |
| A hand-written codec | One more parser to fuzz, for no gain. |
| **MessagePack** | Chosen: variable-length integers, size limits in the library, one `RAS_FIELDS` line for each struct, and fields can be appended. |

We did not time the alternatives. `msgpack::unpack` allocates its stacks in every call, and a message
its vectors. Datagrams now go through one reused parser, and a substation's notices into one buffer.

A test of the largest possible values found a 1,214-byte notice with five episode records beside the
bitmap. The limit is now four, and a longer episode goes in a second notice.

## What is signed

The first rule was "sign what is multicast, MAC the rest". A controller's repeat of an event and its
breaker orders are unicast, but under a MAC a stolen substation key could forge them to that
substation. Everything that can open a breaker is therefore signed. Repeats are byte-identical, so
one signature serves them all.

Table fragments must be authenticated one by one, or one forged fragment spoils an assembly and the
node cannot tell which. A list of fragment digests in the manifest grows with the grid and needs its
own fragments. A hash tree costs about 130 bytes a fragment at rated size and lets detectors relay.

## Threads

The starting design gives protection its own thread. In a substation the other work is a few
fragments and measurements, each taking microseconds, and a second thread would need a lock around
the tables and the breakers. One thread serves the sockets in priority order, in bounded batches.
Only what can block, the disk and the log, is on other threads.

That was wrong for detectors, which decode every zone. On ACTIVSg2000 a table took about 9 ms, on a
real-time thread, at seven detectors on each core of the test host. Two of 22 events fell in a push
and took 103 and 106 ms. A detector now decodes on a background thread, and the same scenario's
slowest trip takes 70 ms.

## The design in detail, as first built for release 0.2.0

### Datagram

| bytes | field |
| --- | --- |
| 1 | wire format version, 3 |
| 1 | message type |
| 1 | key epoch |
| 1 | sender's role: 0 controller, 1 detector, 2 substation |
| 2 | sender's index, big-endian |
| n | MessagePack `[type, [fields...]]`; times are microseconds since the Unix epoch |
| 64, 16 or 0 | authenticator of all the preceding bytes |

In an `EventNotice`, the snapshot time of the event's table is relative to its `detected_at`. Each time
of an `episode` record is relative to the same time of the event, and its digest is XORed with the event's.

A decoder ignores extra trailing fields and defaults missing ones, so a release can append fields
without a new wire version. A notice leaves out the trailing fields that have their default value.

| type | message | from | to | class | authenticator |
| --- | --- | --- | --- | --- | --- |
| 0 | `EventNotice` | detector; controller as a second path | everyone | protection | signature |
| 1 | `Telemetry` | substation, detector | controllers | telemetry | MAC |
| 2 | `Confirmation` | substation, detector | controllers | protection | MAC |
| 3 | `Acknowledgement` | controller | one node | control | MAC |
| 4 | `BreakerOrder` | controller | one substation | protection | signature |
| 5 | `TestOrder` | controller | two detectors | control | signature |
| 6 | `Heartbeat` | any | controllers; a field node, to ask its time | control | MAC |
| 7 | `TimeReply` | any | the node that asked | control | MAC |
| 8 | `Settlement` | controller | detectors | control | signature |
| 9 | `TableFragment` | controller; relayed by detectors | zones, detectors | control | hash tree |
| 10 | `TableRequest` | any | controller, detector | control | MAC to a controller, signature to a detector |
| 11 | `PeerPacket` | controller | controller | control | MAC |
| 12 | `DetectorTimeReply` | detector | one node | control | signature |
| 13 | `LossHistory` | detector | one substation with no table | control | signature |

### At most once

A substation commands a feeder once for an event, and an open breaker cannot trip again. An event expires
400 ms after its detection, long before any reclose.

A second guard does not depend on the time. An event is *finished* once a table counts its
number and was computed after it expired, and a finished event trips nothing. A substation carries out a
close order only when:

- it has run for 2 s, and the controllers have confirmed its time;
- the table that the order names is active, and covers every armed event that the substation knows;
- that table's counts are on its disk.

The data directory holds `journal` (those counts, unacknowledged trips and the default's summed loss) and `default.table` (a
refreshed local default). Each is a format version byte, MessagePack content and a BLAKE2b checksum,
replaced atomically. A damaged or missing file does not stop protection.

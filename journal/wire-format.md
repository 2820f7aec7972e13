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

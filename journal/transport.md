# Transport: multicast, unicast or a broker

## Problem

An event must reach up to 1,200 substations with 20 ms to spare on the longest path. Before any
daemon existed, `fanout-benchmark` measured the candidates with bare processes: two senders, two
planes, three rounds of 130 bytes, 1,200 receivers, and 60,000 telemetry datagrams/s to each of five
controllers. *Overhead* is the last receiver's latency minus the longest of the receivers' best path
delays. The host was a 32-core KVM guest that other jobs shared, so single runs are noisy.

## Options

| design | network | overhead p50 / worst, ms | events |
| --- | --- | --- | --- |
| multicast | 5 to 80 ms, 10 Mbit/s | 1.1 / 1.9 | 30 |
| unicast | the same | 70.9 / 105 (every event late) | 30 |
| unicast, 100 receivers | 80 ms, 10 Mbit/s | 8.5 / 8.6 | 10 |
| unicast, 250 receivers | the same | 18.0 / 25.3 | 10 |
| unicast, 1,200 receivers | the same | 77.9 / 78.2 | 10 |
| unicast, 1,200 receivers | 80 ms, 100 Mbit/s | 8.6 / 15.4 | 10 |
| nats-server 2.9.10 | no delay | 6.7 / 9.7 and 6.6 / 26.9 | 24 each |
| multicast | no delay | 5.8 / 10.6 | 24 |
| through the controllers | 5 to 80 ms | -6.3 / 3.0 | 50 |
| through the controllers | 80 ms | 95.5 / 101 | 24 |

**Unicast** is bound by the sender's link, as computed beforehand: 158 bytes take 0.126 ms at
10 Mbit/s, and sending plane B in reverse order makes the last first copy the 613th, at 77 ms. The
measurement is 77.9 ms. Without the reversal it would be 155 ms.

**The broker** was far closer than expected with no delay: on one host both are bound by waking 1,200
processes. It was rejected for what that test leaves out. It is a second hop, and one lost TCP segment
costs a round trip of up to 160 ms.

**Going through the controllers** beat the direct path on the default network, which was a surprise.
The model draws each path's delay independently, so it does not obey the triangle inequality, and five
relaying controllers give each substation 40 two-hop routes against four direct ones. With every path
at 80 ms it takes 175 ms. A deadline is about the worst network, so one hop stays.

## Decision

IP multicast on both planes, with unicast expansion for networks that lack it.

The multicast gain is all work moved into the network. The sender's share is one datagram for each
plane and round, whatever the size of the grid, but something still makes 1,200 copies. Over a Linux
bridge between 40 namespaces, with no emulator, that is the sender's own core in softirq context: 20 ms
to the last receiver (78 ms with the receivers pinned at real-time priority, where they preempt the
sender). The emulator does the same on every core at once, as routers would.

## The emulator's structure

- **Threads for each class, and lock-free links.** Priority queues need state that all classes share.
  A mutex would let a preempted telemetry thread block an event, so a link is three atomic
  busy-until times. The price is that a packet's departure is fixed on arrival.
- **Loss bursts with no state.** A Gilbert chain for each of 4 million paths, shared by threads, became
  a hash of (path, time step) and a short walk back to the last redraw.
- **Telemetry in 1 ms batches with `UDP_SEGMENT` and `UDP_GRO`.** The whole emulator carries rated load,
  330,000 deliveries/s, on 1.2 to 1.8 cores. A prototype with one send each had needed about 8.
- **A wrong attribution.** At 600,000 datagrams/s to one controller, one shard fell 0.5 s behind, and 88%
  of the telemetry was counted as dropped by the modelled link: control traffic, processed on time, had
  moved the link's clock ahead of the late packets. The run passed with 36,000/s. A backlog is now
  measured from the latest arrival of any higher class, and telemetry is sharded by plane as well.
- **Unicast at first took 59 to 93 ms even on fast links.** Each datagram woke the ingress thread,
  which woke a shard. Ingress now sleeps a tenth of the minimum delay between batches, which kernel
  timestamps hide, and a shard is woken only if its own timer would fire too late: 8.3 to 8.6 ms.

## The design in detail, as first built for release 0.2.0

### Path supervision

A node starts if one of its two plane addresses exists, and takes the other into use when it appears.

Each detector sends a 5-byte probe to the event group on both planes; without multicast, to the substations in turn. The period
is 250 ms times the number of detectors, from 2 to 60 s, which keeps the routers' multicast state alive. A substation that misses
three periods from both detectors of a site reports that, and the controllers raise
`event_path_degraded` or `event_path_lost`. A probe is a zero byte, its format version (1), the
plane and the detector's index. It is not authenticated, and causes no action.

### Emulator

`ras-sim` runs the emulator as one unprivileged process. The nodes do not know that it is there:
their configuration gives the emulator's port as the address of every peer and group.

| address on plane A (plane B: add 10 to the second octet) | names |
| --- | --- |
| `127.10.x.y`, `127.11.x.y`, `127.12.x.y` | controller, detector or substation `x.y - 1` |
| `127.13.0.1` to `127.13.0.3` | everyone, controllers, detectors |
| `127.14.x.y` | zone `x.y - 1` |

Each run reserves a block of 32 ports from 20000 up, so runs can share a host. The emulator's
sockets are bound to `lo`.

#### Model

A datagram crosses its source's access link, a path, and its destination's access link. Group
traffic crosses the first link once, and is then replicated with its own fate on each path.

| part | model |
| --- | --- |
| delay | Each (source, destination, plane) has a fixed delay, uniform in `delay_ms` and determined by the seed. Every node is its own site, so detectors A and B have different paths. |
| jitter | Uniform from 0 to `jitter_ms` for each packet, and capped so that the sum never exceeds `delay_ms[1]`. It can reorder packets. |
| loss | Independent, or with `loss_burst_ms` a Gilbert model on each path, whose bursts hit all classes alike. |
| duplicates | A second copy with its own jitter. |
| partitions | Applied when a packet is sent. Packets in flight still arrive. |
| access links | Store and forward, counting 28 bytes of IP and UDP headers. Strict priority with no preemption. Each class queues up to 100 ms or 256 KiB, whichever is more. Detectors have `substation_link_mbit_s`. |
| replay | The last 200,000 protection datagrams are kept. Copies enter after the source's link, paced at 4 us for each receiver. |

Time on the access links is in addition to the path's delay. Nothing arrives early. A queued packet
keeps its departure time when a higher class arrives; the delay goes to the packets behind it.

#### Threads

Each class has its own ingress threads and delivery shards, and the classes share no lock.

- **Protection** has one shard on each of nine tenths of the cores, and sends each datagram when it is
  due. Each shard is pinned, together with the field nodes that it serves and their equipment. The
  other cores stay free for the controllers' reports. Every thread requests real-time priority.
- **Repeats**, which are protection datagrams whose node is due the same message earlier, are sent when
  they are due by a second thread at the lowest priority. On a busy core they are what is late.
- **Secondary copies** are those for detectors, and those that add a bitmap to an event that their
  substation is due earlier. The repeat thread sends them ahead of repeats, and the shard takes over any
  that is 10 ms late.
- **Without real-time priority**, a cluster of 500 substations or more raises the nice value of its
  feeders, its repeat threads and the other two classes. Its feeders and those shards also yield after
  each wake-up.
- **Without multicast** at the start of a run, the protection ingress is pinned to a core that has no
  field nodes.
- **Control and telemetry** are delivered once a millisecond, so up to that much late. Datagrams of
  one size for one node go in one segmented send (`UDP_SEGMENT`), and remain separate datagrams.
  Control has one pinned shard on each field core, and one for the controllers.

`run.json` has the emulator's counts for each class. `lost`, `partitioned` and `link_queue_drops` are
the model's. `overload_drops` and `lateness_*_us`, the time from a delivery's modelled instant to
the end of its send, are the host's. Repeats and secondary copies are counted apart, in
`repeat_lateness_*_us`.

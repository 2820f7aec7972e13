# GOOSE on the station LAN

**Problem.** The daemons must trip real breakers over IEC 61850 GOOSE, and the test bed must use the same
path at 60,000 messages a second. Debian has no IEC 61850 library, and the standard's text was not at hand.

## The routable header

The layout came from Wireshark's dissector and from libiec61850, which disagree.

| field | Wireshark | libiec61850 | choice |
| --- | --- | --- | --- |
| header versions | version 2 only | 1 and 2 | send 2, receive both |
| three header lengths | displayed | constants 24 and 18, and an SPDU length that omits the signature | write the true lengths, read none |
| APDU length | the PDU | the PDU plus the 2 bytes of the field; its decoder requires that | send plus 2, accept both |

Sending plus 2 is safe in Wireshark, which uses the value only to decide whether another element follows.
Both then read our datagrams, and we read libiec61850's, HMAC included.

## Which message is newer

- *stNum must rise* fails on a publisher restart until the time-to-live expires. For a relay that is
  seconds in which a trip is dropped.
- *Accept any different stNum* lets a delayed or replayed message undo a newer state.
- **Chosen: a later `t` wins, whatever the stNum.** A restart is followed on its first message, and a message from
  before the restart is refused although its stNum is higher. Alone, this would drop real changes after the
  publisher's clock steps back, which our own substation's does when its time is corrected. So a step forward
  of up to 16 in stNum also wins. After the time-to-live anything is accepted.

## Test commands

The first plan was one data set with the quality's test bit on a feeder's command. It was dropped before
it was built, for two reasons: a device that maps only the boolean would trip on a functional test, and a test
would overwrite a real command for the same feeder. Tests have control blocks of their own. The cost is one more
heartbeat every 5 s.

## A NaN is not invalid

The subscriber first marked a NaN as an invalid sample. A sample also carries the breaker's position, and
the substation confirms a trip only from a valid one, so a failed transducer would have suppressed that feeder's
confirmation. NaN is now passed on, and whatever uses the value checks it.

## Cost

`build/bin/station-lan-benchmark`, on one core of an AMD EPYC at 2.6 GHz, without system calls:

| | no key | HMAC |
| --- | --- | --- |
| encode five trips (306 bytes) | 0.78 us | 1.95 us |
| decode a relay's message (165 bytes) | 0.34 us | 1.32 us |

That is small beside one 72 us signature check, so the encoder was left simple: it rebuilds the whole data set on
each change.

## The simulated feeders

The design was one wake-up and one `sendmmsg` for each substation every 100 ms: 12,000 wake-ups a second.
**That guess was wrong.** The substation runs at a higher priority, and preempted the feeder process after each
datagram of the batch. The session protocol allows several messages in a datagram, so a tick is now one datagram.
Rated cluster, 32 cores shared with other work, three runs of each, alternating, from `/proc/*/schedstat`:

| | datagram for each message | datagram for each tick |
| --- | --- | --- |
| 1,200 feeder processes, cores | 1.36, 1.29, 1.42 | 0.98, 0.98, 0.99 |
| their switches a second | 78,000 to 80,000 | 25,000 to 26,000 |
| 1,200 substations, cores | 2.01, 1.96, 2.08 | 1.71, 1.70, 1.73 |
| their switches a second | 71,000 | 18,000 to 19,000 |
| telemetry a second at the slowest controller | 63,797, 63,662, 63,985 | 63,742, 64,188, 59,973 |

The substation still sends one telemetry datagram for each message. It sends its own commands one to a
datagram, since a device may read only the first.

## The simulated relays

A trip must reach the relay at its scheduled time, but the grid process can be in a power flow then. So the runner
writes the time into shared memory and wakes the relay through a futex; the relay sleeps until that time, and the
grid applies the trip at the same instant afterwards.

At first the relay had the substations' real-time priority. In a cascade of ten events 50 ms apart it then waited
behind the substations that earlier events had woken. The same six runs, whose second variant also raised the
relay's priority above theirs:

| lateness of 30 detections | same priority | higher priority |
| --- | --- | --- |
| median | 0.45 ms | 0.08 ms |
| worst of each run | 10.4, 10.5, 23.3 ms | 0.10, 0.25, 1.05 ms |

The median event overhead of these runs was 2.3, 4.7 and 2.2 ms before, and 4.2, 4.8 and 4.6 ms after. The two changes
were not timed apart. A late relay stamps its detection late, which may have hidden part of that wait from the audit.

## Recorded measurements

### Encoding and decoding

`build/bin/station-lan-benchmark`, on one core of a 2.6 GHz AMD EPYC, without system calls:

| | no key | HMAC |
| --- | --- | --- |
| encode one message with five trips | 0.78 us | 1.95 us |
| decode a relay's message | 0.34 us | 1.32 us |

### Interoperability

`make test-interop` provisions a small scheme with `rasctl init` and runs the shipped daemons, with no
simulator, in a network namespace of its own. The equipment is a separate GOOSE implementation in Python.
On Ethernet over a veth pair, with and without a VLAN tag, and on unicast and multicast UDP with an HMAC, a relay's trip opens
the breakers, and tshark 4.0 decodes the commands with the expected values and no warning.

The daemons were also run once against libiec61850 1.6 (commit 852d5ec6), acting as relay and as breaker.
Both directions worked on Ethernet, with and without a VLAN tag, and on unicast UDP with HMAC-SHA256-128.

Not tried: any physical device or switch. Not implemented: SCL import, MMS, sampled values, fixed-length
encoding for publications, the Ethernet security extension of IEC 62351-6, encryption, GMAC and key
distribution. The time quality bits are ignored. The routable header follows Wireshark's dissector and
libiec61850, not the text of IEC 61850-90-5; version 2 is sent, and versions 1 and 2 are received.

### The equipment that the runs use

The test bed's relays and feeders read the daemons' own `station_lan.toml` and speak routable GOOSE on
loopback, so every scenario covers the path that ships. They share the grid's state through memory.

| process | behaviour |
| --- | --- |
| grid | Steps the physics every 10 ms, applying each trip and breaker operation at its own time. Publishes flows every 100 ms and after each change. Writes `physics.jsonl`, and `frequency.jsonl` at 10 lines a second. |
| relay, one for each detector site | Three relays for each element, which the deterministic simulator shares. Each scans its binary inputs every 2.5 ms, after a delay of up to 2 ms, and publishes a change at once and after 4, 20, 84 and 340 ms. It scans its analogue value every 250 ms, with a gain error of up to 0.5%, and a deadband and a residual reading of up to 0.4 pickups each. It has its own counter, and a clock that is up to 1 s wrong. |
| feeder, one for each substation | Sends one message for each feeder at the scenario's rate, and the frequency, generators and branch ends at 4 a second; 25 a second from 0.15 Hz above the first under-frequency stage. Powers have 0.1% of noise. A breaker obeys the level of its input, remembers no event, and reports its move at once. The messages of one tick share a datagram. |

The time in `breakers.jsonl` is the kernel's timestamp of the command's arrival at the feeder process's
socket. Test commands and expired commands are recorded with `test` or `expired` set, and move nothing.
An episode in `physics.jsonl` ends when the first table that can cover its last event is due, or at
a `restore` or a `step_load`. With `corrupt_telemetry`, a frozen value keeps a current timestamp, a spike
is ten times the value in one message of five, and quality stays good.

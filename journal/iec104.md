# The IEC 104 server's state

**Problem.** One event changes 800 to 1,000 points within milliseconds. A master takes 12 frames of 22 events before
it must acknowledge, may be slow or absent, and must not delay a controller or another master.

## Where changes come from

- *The controller's feed* has each report and alarm, but the server would rebuild every point's state from it, and
  would need a second path for a general interrogation and for a gap in the feed.
- **Chosen: differences between views.** One function maps a view to the whole point list, and a change is whatever
  differs from the last list. Interrogation and events cannot disagree, and a gap cannot occur. Time tags come from
  the records, not from the sampling: in a run against lib60870, a detection at 33.027 s and commands at 33.028 s
  arrived with those tags. The cost is that an alarm shorter than the sampling interval can be missed. A trip cannot,
  since a reclose is refused until its episode has closed.

## Where they wait

- *A queue for each connection* grows with the number of masters, and loses what was in flight on a reconnection.
- **Chosen: one ring, and a cursor for each master** that advances on acknowledgement. Measurements stay out of the
  ring: about 340 change with each table, so they would evict a trip in under 7 minutes, and replay stale values.

Interrogation data is read when it is sent, and only while no event is waiting. With a snapshot taken at the request,
or with events at a lower priority, an older value could arrive after a newer one.

Frames are counted in 64 bits and reduced modulo 32,768 only on the wire. An acknowledgement is converted to a count
of frames and compared with the number in flight, which covers the wrap and an acknowledgement outside the window
in one check.

## A check that did not check

tshark reported nothing malformed from the first run. To show that it could, a test sent a truncated frame, and it
failed: the frame was missing from the capture. The capture filter was `inbound`; with a filter on the source address the
frame appears. The likely cause is that libpcap filters its first packets in user space, which has no direction.
The test stays, as the control for the others.

## Recorded measurements

### Interoperability

In `make test-interop`, scapy acts as two masters of a real `ras-controller`. It interrogates, receives a
trip's time tags, and exchanges 32,868 I-frames in each direction, past the wrap of both sequence numbers.
tshark 4.0 decodes the interrogation and the events with the expected values and no warning.

The server was also run once against the client of lib60870 (commit 7a388e3): STARTDT, interrogation,
time-tagged trips, 40,000 refused commands and STOPDT.

Not tried: any commercial SCADA system. Not implemented: group and counter interrogation, the read command,
end of initialization, file transfer, and TLS (IEC 62351-3).

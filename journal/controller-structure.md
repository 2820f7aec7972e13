# One thread owns the controller

## Problem

A controller must give every target a status 150 ms after detection. The notice takes up to 80 ms,
so about 50 ms remain. The same process stores 60,000 datagrams a second, computes a table for
200 ms, syncs a disk, and serves up to 128 streams and a history of 100,000 trips. The deterministic
simulator has to run the same logic.

## Options

| option | verdict |
| --- | --- |
| Telemetry threads write a shared store under a lock | Not built. The tracker reads the store every 5 ms, so a preempted telemetry thread would hold up reports, and the simulator would not run the real interleaving. |
| A second state machine, on its own thread, for reports | Not built. It needs the tables, the committed trips and the telemetry, so nearly all state would be shared. |
| **One thread with all state; everything slow is a pure function of immutable inputs, run elsewhere** | Chosen. |

Authentication and decoding run on the telemetry threads, and the main thread only stores samples.
In a profile of a rated cascade each main thread used 0.09 of a core, a fifth of it for telemetry,
and its longest cycle was 6 ms. Ingest as a whole takes 0.19 of a core at 60,000 datagrams/s (3.2 us
each) and 1.1 cores at 600,000/s (1.8 us each, since the batches are larger).

The telemetry threads keep ordinary priority. On a host so loaded that the senders reached only
500,000 to 560,000/s, they lost 5 to 15%; with real-time priority, or on a calmer host, they lost
nothing. Telemetry is the class that should be lost first, and a flood at real-time priority would
starve the disk writer on a small machine.

## History for readers

SQLite tables for events and trips were the obvious choice, and were rejected: a controller with an
empty disk must get the history from a peer, and one with a full disk must still serve it. So the
history is part of the replicated state, as immutable shared records. A view copies only pointers:
0.01 ms with 100,000 trips. The price is that history must fit in a snapshot, which takes 18 ms to
encode for each 100,000 trips. That set the retention limit, first guessed at a million records and
then lowered to 600,000 so that the pause stays under the 50 ms of slack. That was a miscalculation, and
the encoding has since left the main thread: see [report-deadline.md](report-deadline.md).

The first guess for a rated table was 100 to 300 kB, which would have needed a separate archive. It
is 40 kB, so 400 episode tables fit in 16 MiB.

## What was wrong at first

- Make-up selection ran on the main thread, as "a few milliseconds". It solves a power flow for each
  candidate, at just the time when a cascade's next reports are due. It is now a computation.
- A restart replayed the whole log in one call, at 2 ms for each episode's table. Reports are
  promised during recovery too, so the replay now takes four entries at a time.
- Reports for a rated triple or cascade arrived after 200 to 350 ms, and the main thread was the
  first suspect. Its cycles were short. The profile showed all five main threads off the processor
  for the same 120 to 170 ms: on one host, 1,400 field processes with a higher real-time priority had
  every core. The remedy belongs to the test bed, not to the controller.

## The design in detail, as first built for release 0.2.0

### Structure

| directory | content |
| --- | --- |
| `src/controller/state` | The replicated state: log commands, records, retention and snapshots. |
| `src/controller` | `Controller`, a state machine with no socket, clock, thread or file. The deterministic simulator runs the same class. |
| `src/controller/daemon` | The threads and sockets around it. |

| thread | job |
| --- | --- |
| main | Owns the state machine. Protection and control traffic, consensus, reports. Real-time priority if allowed. |
| telemetry, one for each plane | Receives, authenticates and decodes, and passes batches of samples to the main thread. |
| table, local default | Computes on half the cores, at most 8, at a lower priority. |
| make-up | Selects replacement feeders. |
| entry review, snapshot encoding and decoding | The power flow of each episode's entry, and the history's snapshots, at a lower priority. |
| store, log | Disk writes and log lines. |
| API | Reads immutable views and a bounded feed. The main thread keeps no state for a reader. Streams have real-time priority if allowed. |

The state machine ticks every 50 ms, and every 5 ms while a report, a push or an order is pending,
and every 2 ms from 65 to 150 ms after a detection. The main thread touches no disk or pipe. The locks
that it shares have priority inheritance, and it frees its own views, so that no reader holds its
allocator's lock.

### Tables

A version activates at a multiple of 2 s, T. At T - 1.4 s each controller takes a snapshot of its
telemetry. The leader computes the table, commits it, and pushes it over 150 ms. The push pauses for
100 ms after an event. Followers compute the single entries and compare them with the leader's.
Every controller answers requests for missing fragments.

- The leader proposes a table no earlier than T - 1.1 s. If the grid has changed since the snapshot, or a
  restoration has been ordered, it computes the table again, provided that this can end by T - 0.6 s.
- A computation that is still running 1.4 s after its snapshot is cut short.
- Every controller compares its telemetry with the table in force, and raises
  `table_outdated`.
- A new leader pushes the newest version again, and takes the next slot if it is 200 ms away, or 600 ms
  with a restoration pending.
- A version's number is above every one in the log or in a field node's heartbeat.
- A table covers the events before its snapshot. If the leader hears of one only
  afterwards, it computes the table again.
- A change of settings also produces a new local default, which later tables name.
- The leader sends a settlement once every detector holds the version, or has been silent for 10 s.

A table arms no silent substation, so a controller computes none from partial telemetry:

| condition | effect |
| --- | --- |
| After a start, some feeder or generator has not been heard | No table until nothing new has been heard for 1.5 s, or 5 s before the very first table. |
| A follower hears 10% more of the substations than the leader | No table. After 1.5 s the leader steps down. |
| Under 25% of the substations are heard | No table, and a `shortfall` alarm. The field falls back to its local defaults. |
| A majority of controllers has not confirmed the clock | No table. |

A leader also steps down if a table takes over 2.5 s and four times as long as its previous one.

A substation counts as degraded only if it said so while a version was active. After an outage of
all controllers, the first table therefore arms everyone.

### Reports

Every controller reports every target, with or without a leader, and during recovery. It takes the
targets from the event's table, or from the notice's bitmap if it lacks that table.

| time after detection | report |
| --- | --- |
| any | `tripped` on a confirmation, or on telemetry measured after the event that shows the breaker open. `breaker_failed` on a confirmation. |
| 65 to 150 ms | Each controller relays to the others the targets that it sees open, and they report them as `tripped`. For a held event they pass the relay on. |
| 115 to 117 ms | The rest: `unreachable` if the substation's telemetry has been silent for 600 ms, otherwise `unconfirmed`. |
| 200 and 290 ms | The notice is sent again to the substations of unresolved targets. |
| 900 ms | Whatever is still `unconfirmed` becomes `unreachable`. |

A status only moves forward in the order `unconfirmed`, `unreachable`, `breaker_failed`, `tripped`.
A feeder is reported under the event that first selects it, and under the event that its command
names. A make-up feeder gets its final status only. A controller whose time is only estimated from
round trips reports 30 ms after it hears the notice.

The leader commits events and confirmed trips in batches, and then acknowledges them. A follower
forwards what is still uncommitted after 1 s. If a target shows open and has no confirmation after
1.5 s without another event, the leader commits an *inferred* trip, which a later confirmation
replaces. It infers none for a target that it has seen closed 2 s or more after the event.

Commands to one breaker can overlap, such as an event's and an under-frequency stage's. Each one that
can have opened the breaker gets a record.

A sender may name only what it owns. An event that no detector has reported is believed only if two
substations confirm the same record, or if its detectors show the element lost.

### Restoration

A restoration closes only feeders that the scheme opened, and is armed before it is carried out:

1. The leader waits until no detector can name a table from before the latest armed event: all have
   acknowledged a later one, or 10 s have passed.
2. The next table is computed as if the feeders were closed, and lists them in `reclosing_feeders`.
   Each is expected to carry its last measured load, scaled as the other feeders have changed since.
   They are armed only where measured feeders cannot do the job.
3. From T - 0.85 s the close orders go out every 250 ms. Each substation holds its order until T.
4. The orders are repeated until each breaker shows closed, for at most 120 s or until the next armed event.

So the feeders close 1.1 to 3.4 s after the request, and no sooner than 3.4 to 5.4 s after the event. With
a silent detector that can be 13.4 s. The feeders of a silent or degraded substation wait for a later table,
and an inhibited feeder stays open. One that has been listed and does not show closed counts as load in
later tables, and is not armed.

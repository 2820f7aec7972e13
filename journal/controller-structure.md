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

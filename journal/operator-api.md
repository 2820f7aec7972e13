# The operator API inside a protection controller

## Problem

The process that must report every target within 150 ms also serves 50 consoles, one of which may stall, and reads over
100,000 stored trips. Current figures are in `docs/figures.md`.

## Reads and the stream

Handlers read an immutable view that the controller publishes, so no request can hold a lock that the controller needs for longer than a
pointer copy. The stream is a cursor into one bounded feed. The alternative, a queue for each client, makes the publisher's work
grow with the clients and needs an overflow policy. With a cursor, a slow client only falls behind and gets `reset`.

Stream IDs belong to one controller and one start. A cluster-wide ID would need the reports to go through consensus, and
they must not wait for it. So a client that moves to another controller is reset, and reads the state again.

I first left stream threads at normal priority, reasoning that formatting a batch takes a fraction of a millisecond. On a busy host
rated runs then delivered reports up to 240 ms late: the cost was the wait for a core, not the work. My second guess was the
lowest real-time priority, which is below the test bed's feeders and emulator. That was wrong too:

| stream priority | report p50 at rated size, no consoles | with 50 consoles | demo on 2 cores, slowest report |
| --- | --- | --- | --- |
| 1 | 61, 60 ms | 79, 100 ms | 322, 198, 195 ms: failed |
| `report_stream_priority`, just below the controller's own thread | 55, 55, 60 ms | 60, 55 ms | 130 ms: passed |

Other priorities and the test bed's core placement changed between the rows, so the gain is not this change's alone. A third run with consoles in the second row
did not finish within my 62 s timeout, while the host's load average rose from 220 to 418.

What is derived from a table (decoding, the matrix, the JSON) is cached for each version. The first read of the matrix took 9 ms and of a
whole table 36 ms, and a version lasts 2 s, so 50 consoles without the cache would take about a quarter of a core for the matrix alone.
Computing these ahead of the first request was unnecessary. So was an index of trips: a scan of 100,000 and a partial sort take 3 ms.

## cpp-httplib 0.11.4

I read its source before using it. These defaults were wrong for a controller:

| default | consequence | what we do |
| --- | --- | --- |
| Brotli at quality 11 for any client that offers it | 0.5 s of CPU for a 357 kB list of feeders, for browsers only, so no benchmark with our own client would show it | No compression. |
| A fixed pool, with one thread for each connection | A few streams starve every other request. | A thread for each connection, up to 512. |
| Listen backlog of 5 | Consoles that reconnect together wait for SYN retries. | A second `listen`. |
| `SO_REUSEPORT` | Two controllers can share a port unnoticed. | `SO_REUSEADDR`. |
| The payload limit skips chunked and compressed bodies | Unbounded memory. | Both are refused. |
| A POST without `Content-Length` is read until the client closes | `curl -X POST` hangs. | It has an empty body. |
| The client takes a pending TLS close for a live connection | The first request after an idle timeout fails. | It reconnects after 1 s idle. |

Only the first was measured; the others come from the source. Not fixed: the library does not bound the headers of a request.

## Under load

One login body of 1 MB, `[{},{},...]`, took 46 s of CPU. The cause was my depth check: with a callback, the JSON library searches an array
after each of its objects. A scan of the brackets before a plain parse is linear, and a body over 8 KiB is now stored only after authentication.

600 idle or polling clients filled the 512 threads. Boost.Beast would end the thread for each connection, but takes 29 s a file to compile, and
the handlers block on commits anyway. I kept the library's parser and replaced its socket layer.
The new one bounds the header and the request's time, and closes the longest waiter at 2,048 connections. A low priority for these threads was the obvious
way to protect the tables, but an unprivileged thread cannot regain its priority for a stream. They share a quarter of the cores through a semaphore instead.

Six tabs froze the console, since each stream held one of the browser's six connections to the host. A shared worker would need its own failover.
The console only used the stream as a cue to read again, so it now polls the status twice a second. A cookie does not follow a failover to another host
name, and `SameSite=Strict` forbids setting it there in advance, so the console carries a five-minute ticket in the URL's fragment.

## A flood of reads

With 512 readers a manual shed took 6.4 s. All threads shared one semaphore, and a command queued on it again after each wait for its socket or its commit: for
the handshake, the header, the body and the answer.

| option | finding |
| --- | --- |
| One semaphore with priorities | A connection's class is unknown until its header is read, so handshakes need the second priority. Clients that retry at once would then starve every read. Not built. |
| Refuse at once beyond a queue length | The same clients would spin on refusals, and 50 consoles that wake for one version would be refused. Not built. |
| Refuse after a wait alone | A stall of the host would refuse a single reader. Not built. |
| **Three quotas, and a refusal after 250 ms among more than 32 waiting reads** | Kept. Connections have an eighth of the cores, reads a quarter and commands one. |

A grid model is parsed on the reads' quota, since that can take seconds. The five reads that an operator needs for a command wait, but are never refused.

`api-benchmark` times a manual shed on a new connection, without its commit, five times in each case. One run of each build on an idle 32-core host, in ms:

| 512 readers of | before: median, worst | after | reads served a second, before; after |
| --- | --- | --- | --- |
| `/events` | 3,049, 4,297 | 14, 19 | 323; 325 |
| The same, each on a new connection | 1,717, 2,330 | 287, 522 | 273; 329 |
| `/status` | 43, 70 | **67, 127** | 11,679; 15,640 |

The last row is worse: a cheap read is mostly its header, and connections now have half as many cores. The second is the command's handshake queueing behind
the readers', which no quota can tell apart. A second port for commands would, and was not built.

## Concurrent edits

The first client was written for a bare patch with no revision. The server could apply that atomically, but two engineers who edit the same gain would
both succeed, and one would never know. So `expected_revision` is required. The API does not compare it with the current revision: a
repeated request has a stale revision exactly when its first attempt committed, and only the replicated state knows that.

A preview compares two fresh computations. Comparing with the active table would mix the change with 2 s of load drift and with the
feeder choices that the table keeps from earlier versions. The two can still fall on either side of a snapshot, and then show some drift.

## Users in a file

Replicated accounts would need no copying. But the recovery override is needed exactly when there is no quorum, and a controller on an old
disk would accept a removed user. So accounts are a provisioned file, and a session is a signed cookie that any controller can check.
The cost: a change must be copied to five machines, and a logout is known to one controller only.

## The download of a table

`/tables/active` took 36 to 53 ms at the median and up to 79 ms for 1,250 kB, most of it in
building and freeing a document of small objects. Building those without initializer lists gave 50 ms
against 64 in one noisy run, which was not enough. The zones hold only integers, so they are now
written as text: 13 to 21 ms, and at most 33 (three alternating runs on a loaded host).

## Recorded measurements

### The API

On a 32-core AMD EPYC virtual machine that other jobs were loading heavily.

`build/bin/api-benchmark` serves the rated grid and 100,000 stored trips over TLS on loopback. Each read is the first after a new version, so no
table is cached. The target is 50 ms.

| ms | median | max |
| --- | --- | --- |
| `/status`, `/settings`, `/grid` | 0.6 to 1.1 | 17 |
| `/trips`, a sequence of events | 2.6 to 2.9 | 6 |
| `/health`, `/zones`, `/matrix`, `/entry`, `/episodes`, `/metrics`, an event of 800 targets | 8 to 10 | 15 |
| `/events`, 50 of that size | 14 | 18 |
| `/tables/active`, 1,250 kB | 13 to 21 | 33 |
| 800 reports to one stream | 0.6 | 5 |
| 800 reports to the last of 49 streams, beside a stalled one | 1.5 | 8 |

`benchmarks/api/run_with_consoles.py --consoles N` runs the rated cluster through four events of 800 or more trips. The consoles all use controller 0, and one
is stalled. Each other one reads the zones, the matrix and the health at every version. Ranges over the runs, in ms:

| consoles | runs | trip p50 | trip max | report p50 | report max |
| --- | --- | --- | --- | --- | --- |
| 0 | 3 | 18.9 | 70.1 to 70.3 | 54.7 to 59.7 | 134.4 to 136.2 |
| 50 | 2 | 18.9 | 70.1 to 70.5 | 55.3 to 60.0 | 135.5 to 136.9 |

### The console

From a click until the data is drawn, at rated size, in headless Chromium, five times each:

| page | median, ms | maximum, ms |
| --- | --- | --- |
| Arming matrix | 504 | 842 |
| An event with 1,000 targets | 321 | 756 |
| Settings | 348 | 440 |
| Each of the others | 164 or less | 261 or less |

`tests/console/measure_pages.py` measured these on a 32-core AMD EPYC virtual machine that other
clusters shared, with 20,000 stored trips, the limit for manual ones.
api.md has the API's times with 100,000.

# Raft over lossy datagrams

## Problem

Five controllers must commit a 150 KB table (1 MB at growth size) every 2 s, over 1,200-byte
datagrams with up to 80 ms of delay and 20% loss on each plane. A new version must be active 5 s
after the leader dies. With a 2 s slot and a 1.4 s lead, that leaves an election about 1.3 s. The
same code must run in the deterministic simulator, which rules out TCP. The one packaged library,
libraft 0.15, had diverged under simulation before this work started.

## Control messages

| option | outcome |
| --- | --- |
| Raft's RPCs, each retried on a timer | Six message types with their own retries. Replies wait in a queue for the disk. Not built. |
| RPCs over one reliable stream | A heartbeat waits behind a 1 MB entry, and stale votes are retransmitted. Not built. |
| **One status for each peer, newest wins** | Chosen. Votes and acknowledgements are fields, so a majority is a count over the latest statuses. Loss, duplicates and reordering need no code. |

A side effect: the pre-vote costs no round trip, because "I have no leader" is already in the
status. Every node also sees every other's log position, so followers campaign in a fixed order of
fitness, 200 ms apart, instead of after random timeouts. With 160 ms round trips, random timeouts
would need a spread of about a second to make split votes rare, and that is the whole budget.

At 80 ms on every path a new leader is ready in 1,041 ms (median; maximum 1,099 ms, at 20% loss
too). That is the sum of its parts: 600 ms of silence, the last heartbeat and the followers'
statuses in flight, one round trip for votes and one for the empty entry. A voter requests the
candidate's log along with its vote, which saves a third round trip.

**The fixed order had a livelock**, which 20,000 seeds of the consensus test never met, because its
delays are uniform. The whole-scheme simulator also draws networks of only 5 ms and 80 ms paths, and
found it in about 1 run in 13,000: terms reached 3,000 with no leader. Two nodes 80 ms apart each
heard of the other's new term in 10 ms through a third. Neither the third nor they had yet heard the
candidate, so each saw a leaderless majority, ranked itself first and campaigned. Random timeouts
would have hidden this. A node now waits 200 ms after adopting a term, which changed none of the
figures above.

## Entries

The receiver requests a stream from a position, and the source keeps sending. The same mechanism
serves a follower and a recovering node, whose source need not be a leader.

Retransmission has no timer. An acknowledgement echoes the send time of the newest packet received,
so any fragment sent over 3 ms before that and still missing is lost. With unequal planes a fragment
lost on the fast plane is resent although its slow copy is still on the way, which is harmless.

| network | commit of 150 KB, median | round trips |
| --- | --- | --- |
| 80 ms, 1% loss | 169 ms | 1, plus 9 ms of pacing and sync |
| 80 ms, 20% loss | 338 ms | 2: 4% of 141 fragments miss on both planes |

Forward error correction would remove the second round trip. It was not built: 501 ms, the worst of
100 runs, still fits the slot.

## Disks

etcd's order (persist, then send) makes a leader's slow disk everyone's. Here memory runs ahead, and
only the fields "vote is durable" and "match index" wait for the disk.

Stepping down on every disk fault was the first plan. On paper it fails when all five disks are slow
at once, as on one shared test host: each new leader would resign at its first write. So a leader
resigns only if a healthy majority can replace it, and a candidate keeps waiting while its votes
merely await syncs. A test elects and commits with 2 s syncs on every node.

SQLite was chosen over segment files because truncation, snapshot and hard state change in one
transaction. It has no page checksums, so each record has its own. Exclusive locking keeps its index
out of a mapped file. A damaged database is treated as an empty one, which recovery already handles.

## One controller down, and a control centre restarts

With E down for maintenance, a power cut at A and B left four controllers running and no leader. C and
D cannot tell that from a history in which A, B and E committed an entry and A and B then lost it.

| option | outcome |
| --- | --- |
| Trust the disks, or leave out a node that is down. | Loses the entry: variant `OMIT_ALWAYS` of `models/exclusion.pml`. |
| Trust a disk that has the newest version that the field knows. | Trips are acknowledged between two versions, so up to 2 s of them could be lost. Not built. |
| Continue, and merge E's entries when it returns. | Sound for trips, but not for settings, which are compare-and-set. Not built. |
| Commit on four of five while all are up. | Two can then fail only after three have changed the rule, which brings the same history back. Not built. |
| **Record in the log that E is in no majority.** | Chosen. C and D then know that one of them has every entry. |

The quorum stays three of five, so Raft's own argument is untouched. The state rides in each log
position, so statuses, snapshots and truncation carry it with no code of their own. It needs a middle
phase in both directions: spin loses an entry without either (`OMIT_PENDING`, `DIRECT_RETURN`). The
property holds in 1.8 million states with three entries and an election, and in 5.0 million with five
entries and none. Four entries with an election were stopped unfinished at 5 GB.

The price is forced. If C and D may continue without E after a restart of A and B, then A, B and E must
not commit alone. So an excluded node that returns while two others are down makes no majority. To keep
that rare, only a sole absentee is excluded.

My first rule excluded any peer that was not connected, which includes one that has just restarted.
Its extra entries made a follower's restart 160 ms slower.

## Reads

A cut-off controller served 15 s old settings as current. A lease would cost no round trip, but trusts
clock rates and a paused host. Asking the leader, which asks a majority, takes two round trips. Every
pair of controllers already exchanges statuses, so the reader asks all at once: one round trip, 160 ms
at most. Reads within 10 ms share a status.

## The design in detail, as first built for release 0.2.0

### Messages

| message | carries | delivery |
| --- | --- | --- |
| status | Term, role, last log position, vote, durable match index, commit index, disk health and a log request. It serves as heartbeat, pre-vote, vote request, vote, acknowledgement and recovery answer. | On every change, and every 100 ms (200 ms between two followers). Only the newest counts. |
| log segment | Up to 256 KB of entries, or a snapshot, for the peer that requested them. | An ordered stream. |
| host message | An operator request for the leader, or its result; up to 1 MB. | A second stream, abandoned after 3 s without progress. |

A stream cuts messages into 1,070-byte fragments. It keeps up to 2,048 in flight, sends at most 16
each millisecond to each peer, and retransmits only those that an acknowledgement shows missing.
Every packet goes on both planes. Two controllers exchange a challenge at each start of either, so
a replayed packet has no effect. Each packet starts with its format version.

### Elections

| rule | value |
| --- | --- |
| A follower gives up its leader, and a leader its majority, after no two-way contact for | 600 ms |
| A follower campaigns only if a majority has no leader and no better log | pre-vote |
| Order of campaigns: working disk, best log, lowest index | 200 ms apart |
| After adopting a higher term, a follower waits for its candidate for | 200 ms |
| A candidate without a majority of votes gives up after | 400 to 800 ms |
| It waits longer for votes that slow disks have not yet stored | up to 10 s |

A new leader appends an empty entry, and is ready once that has committed.

### Disk faults

Writes are asynchronous and batched, with one outstanding. Memory runs ahead of the disk, so a
controller with a faulty disk keeps applying entries, but acknowledges none. A leader commits on any
durable majority, with or without itself.

A write is faulty if it fails, or takes over 1 s plus 0.1 s for each MB. A failed write is retried
every 250 ms. A leader with a faulty disk steps down if a majority of other controllers is healthy, and
has committed an entry that it has not stored.

### Files

`raft.sqlite` in the data directory holds the hard state, one snapshot and the entries after it,
each with a BLAKE2b checksum. A write is one transaction in SQLite's write-ahead log, synced before
it counts. A snapshot replaces the log after 32 MB or 10,000 entries, which bounds disk use and
restart time.

| found at start-up | result |
| --- | --- |
| a torn or unsynced last write | The state before that write. |
| a wrong checksum, a gap or a damaged page | The file and its write-ahead log are kept as `raft.sqlite.damaged`, or with the next free number, and the controller recovers as from an empty disk. |
| another deployment's data, a newer format, a directory in use, or any other database error | The controller stops with a message, and deletes nothing. |

`rasctl init` gives each deployment a `deployment_id`, in `scheme.toml`. Every node marks its data
directory with it, and adopts a directory that has no mark. To keep the data after provisioning the
same equipment again, copy the old ID into the new `scheme.toml`.

Limits: 16 MB for an entry, 512 MB for a snapshot, and 64 MB or 4,096 entries uncommitted.

### Measured latency

Median / maximum in ms of virtual time, over 100 simulated five-node clusters with 2 ms syncs. The
figures do not depend on the host: `build/test-bin/raft_test --gtest_filter='Networks*'`.

| one-way delay, loss on each plane | commit of 150 KB | leader killed to new leader ready | follower restarted to caught up |
| --- | --- | --- | --- |
| 5 to 80 ms, 1% | 70 / 121 | 750 / 871 | 258 / 429 |
| 80 ms, 1% | 169 / 169 | 1,041 / 1,092 | 560 / 633 |
| 80 ms, 20% | 338 / 501 | 1,039 / 1,099 | 579 / 789 |

## Stalls on faulty disks

In 36 of 14,400 random runs a quorum committed no table for 8 s. Most had one full disk. I first suspected the old leader of
campaigning again, but the causes were these:

| cause | fix |
| --- | --- |
| After a split vote, one candidate's majority included the full disk. It waited 10 s for that vote to become durable. | It gives way if the working disks are a majority. |
| A candidate gave way whenever its own write outlasted the vote timeout of 400 to 800 ms. Two of three disks at 900 ms, just under the fault limit, gave way to each other repeatedly. | It gives way only once its own disk counts as faulty. |
| A leader began an exclusion that the remaining majority could not store, and then could not count the peer on its return. | It starts none without enough working disks, and withdraws an uncommitted one. `exclusion.pml` checks the withdrawal. |
| With every write taking 0.6 to 1.2 s, each leader resigned at its first one over 1 s. | It resigns only to a majority whose last writes took under 0.5 s. |

One stall remains: a disk fills while a peer is excluded, and that peer returns. Its readmission needs the full disk. Counting an
acknowledgement that is not durable would use up one of the disk losses that the recovery tolerates, so it stays a documented limit.

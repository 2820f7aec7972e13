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

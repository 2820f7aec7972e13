# No one key speaks for other nodes

## Problem

Release 0.2 had three ways for one key to speak for others, each shown by a test that was expected to fail.

- Every controller held the master secret. One discarded disk could sign for every node, and no rotation replaced its TLS key.
- A table or an order had one signature, which all controllers could make. A substation could not tell a committed table from one that a single controller had made up.
- A notice listed earlier events on its sender's word. So did a loss history, and a controller's relay needed no detector at all.

The costs below are thread CPU time on a loaded host, where one Ed25519 check took 65 to 100 us. Each is the range of three alternated runs, with five controllers.

## Keys

A key epoch has a scheme. An `individual` one gives each node one secret, and the rotation that already existed introduces it. So the upgrade needs no new procedure, and both schemes work together while it runs.

Telemetry is multicast to five controllers, and a MAC key that they share lets each of them pose as any substation to the other four.

| option | result |
| --- | --- |
| Sign telemetry | 60,000 checks a second are about five cores on each controller. |
| Five unicast datagrams | Five times the traffic on the substation's link. |
| Five tags of 16 bytes | 64 more bytes, and the largest confirmation no longer fits. |
| **Five tags of 8 bytes** | 48 to 72 bytes for one sample. Sealing takes 2.5 us in place of 0.5, and checking 0.7 as before. A forgery can only be tried online. |

Pair keys from X25519 would need no secret material in the key files, but cost a scalar multiplication for each node on the thread that reports trips, at every reload. A field node instead derives its five keys, and
a controller's file has its list, encrypted with its secret. The files that an operator copies therefore keep their names.

**What I missed.** The leader used the master secret to put a new detector's public key into the local default, at the model's commit. Without it, the key followed only at the leader's reload, and a test that stopped the controllers
just then left the new site unheard. The controllers' files now have the public keys of the next 128 detectors.

**TLS.** A new server key alone leaves the stolen one valid for ten years, since clients check no revocation list. So the authority is replaced too, in the same three steps. Cross-signing would have spared clients the new `ca.pem`, but the
existing authorities have a path length of 0.

## A majority's signatures

Waiting for the commit and then collecting signatures would add a round trip, of up to 160 ms, to every replacement order. A follower instead signs when the entry is durable, and sends the signature just before its acknowledgement.
The signatures go in a datagram of their own, not in the consensus stream: one multicast, with no acknowledgements, and repeated only for a controller that lacks a majority.

They are not bound to a term, as the plan had it. A signature says that its controller has stored the table, which is the promise. Correct controllers send only what is committed, so an entry that a majority stored and then lost needs a stolen key as well.

| option for tables | why not |
| --- | --- |
| Three signatures in every fragment | The payload must shrink, so two controllers at different steps of a rotation would split one table differently. |
| Unsigned fragments and a certificate | A node must store fragments before it can check them, so anyone on the WAN could evict or poison its assemblies. |
| **One signature in each fragment, and the certificate as one more fragment** | Kept. The push, the repair and the detectors' relay needed almost no change. |

An order is signed once, as the root of a hash tree over its substations' parts. A repeat omits the feeders that have opened, and lists them in its certificate. A close order is not a log entry, so each controller derives it from the committed table
and ledger, and signs it about a second before it is due. An order now has at most 40 feeders, or 20 to close, in place of 64 and 32.

| at one substation | shared | individual |
| --- | --- | --- |
| A table of rated size: bytes; CPU | 15,954; 160 to 190 us | 16,237; 330 to 390 us |
| An order for one substation: bytes; CPU | 155; 65 to 100 us | 373; 260 to 390 us |
| Its part of an order for 800 | the same | 553; 300 to 370 us, and 1.0 to 1.2 ms on each controller for the tree |

The deterministic simulator exchanges, awaits and counts the signatures, but does not compute them. On the same 36 seeds of the broad mix:

| | shared | individual |
| --- | --- | --- |
| From an order's decision to its first datagram: mean, median, worst | 58, 51, 195 ms (70 orders) | 58, 48, 167 ms (62 orders) |
| From a push to its activation: median; tenth percentile | 1,027; 795 ms | 1,026; 777 ms |
| CPU seconds of three runs | 65.4, 61.5, 70.2 | 66.4, 62.3, 70.9 |

Two of those seeds broke a promise with individual keys, and none with the shared one. Both restart the whole scheme on a wrong clock, and the runs' schedules differ from the first table on. On 70 more seeds,
the same one failed under both schemes, and 82 and 83 of 1,162 episodes ended insecure.

**This is not Byzantine consensus.** Followers sign what the leader has put in their logs. A stolen controller key can still disrupt the controllers, or commit a false table through them. It can no longer act on a substation without leaving that in a majority's log.

## Signed reports

The plan forwarded each report as opaque bytes, in a new message type. That would have changed every reader of a notice. The signature instead stays beside the record in memory, and covers its canonical encoding. The price is a rule that
the table header already has: a member that a later release appends keeps its default until its level.

A signed frame around a signed record would make the first copy 187 bytes in place of 116, and a unicast detector's link limits how many substations it reaches in time. So a notice of the sender's own record uses that record's signature as its tag.

| notice | shared: bytes; check | individual |
| --- | --- | --- |
| One event | 116; 80 to 105 us | 116; 95 to 110 us |
| Two earlier events, already heard | 165; 75 to 85 us | 304; 80 to 105 us |
| Nine, already heard | 345; 80 to 90 us | 967; 85 to 105 us |
| Nine, all missed | the same | 967; 800 to 850 us |

Each earlier event costs about 90 bytes in place of 25, which is 0.26 ms more on a 2 Mbit/s link. A shorter first datagram would save that, but a substation that had missed an event could then choose another version. So the datagram is filled, and
the events that remain follow in each repeat.

A controller's registry renumbers and replaces records, which voids their signatures. It therefore answers a restarted node from a log of the records as it heard them.

## Credentials

A controller that is cut off cannot learn of a removed user, so the only bound is a lease. Its length trades that exposure against the operators' view during a loss of the quorum. 30 s is a choice: it outlasts an election and a restart. The recovery credential is the
account `admin`, whose token is in the offline deployment directory already. A flag in `users.toml` would have been refused by the previous release in the middle of an upgrade.

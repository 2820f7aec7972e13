# The format plan

## Problem

Six redesigns each need new members on the wire and in the log: signed losses, unit trips, leases, immutable history records, the default's layout in
the notice, and signatures for each node. All of them grow the same three datagrams: the notice, the confirmation and the table fragment. Planned one at a time, the first would take
the bytes that the last needs. This entry plans them together. **None of it is in the code until its feature is**; [format-levels.md](format-levels.md) has the mechanism.

Each part takes the level of the release that ships it, written L below. "Old" is a node of the release before. Below L, the new nodes must write what it reads. At L, an
old node exists only if an operator has finished the upgrade without it, and it must then shed too little, never too much.

## What there is to spend

Measured with release 0.2's encoder, with the authenticator, against a limit of 1,200 bytes. Every other size here is computed from MessagePack's rules:
1 byte for nil, a flag or a small enum, 3 for an ID, 5 for a kW value or a version, 9 for a time, and 66 for a signature.

| datagram | bytes | free |
| --- | --- | --- |
| Notice of one event, typical | 119 | |
| Each earlier event in it, typical | 30 | |
| Notice with 4 earlier events on other tables and a bitmap of 750, worst | 1,137 | 63 |
| Notice with 16 earlier events on other tables, worst | 1,068 | 132 |
| Confirmation of 6 events and 16 trips, worst | 1,150 | 50 |
| Loss history of 12 records, worst | 987 | 213 |
| Close order for 64 feeders; trip order for 64 | 903; 368 | 297; 832 |
| Table fragment with a proof of 13 | 1,188 | 12 |
| Time reply | 47 | |

I had assumed that `LargestMessagesFitOneDatagram` has the worst notices. It gives every record the same table, which the difference coding removes, and so finds 1,069 and 796.
Whoever first appends to `EventRecord` must give that test records on other tables.

A notice omits trailing members with default values, so a member costs nothing in a record that does not use it or a later one. The order of the appended members is therefore by
how often they are set.

| `EventRecord` position | member | bytes | set in |
| --- | --- | --- | --- |
| 11 | `remaining_kw` | 5 | partial losses and returns |
| 12 | `witness_kw` | 5 | a loss above the table's value |
| 13 | `default_start` | 11 | reports of lost supply |
| 14 | `commanded_by` | 10 | a commanded unit's own report |

That is 31 bytes at worst, plus up to 3 for the omitted members before them. The limits then become 11 earlier events (not 16) without a bitmap, 640 bytes of bitmap with 4, 4 events in a
confirmation and 10 in a loss history. The first two members alone need 14 earlier events, a bitmap of 740, and 5 events in a confirmation. Better, fill each datagram by its encoded size: typical records are half the worst.

## 1. Signed losses and the signed balance

**One record states one step of the balance: `power_kw - remaining_kw`, positive for a deficit.** `power_kw` keeps its meaning, the signed power before the change. An absent `remaining_kw` is 0,
so every stored record already has its right meaning.

| change | `power_kw` | `remaining_kw` |
| --- | --- | --- |
| A supply trips | P | absent |
| A run-down's steps | P, then r1 | r1, then r2 |
| A supply returns | 0 | P |
| An export trips | -P | absent |
| A manual shed of M | -M | absent |

| option | why not |
| --- | --- |
| One signed `step_kw` | The two detectors cut a run-down at different points, and each step is won by either. Their steps do not add up, and one lost report is an error for the rest of the episode. With the two ends, an element's loss is its first open record's `power_kw` minus its latest `remaining_kw`, whichever reports were heard. |
| A cumulative loss since the table's snapshot | The detector does not know which table will win. |
| A separate record type for surpluses | Two logs need a merged order, and the running maximum depends on that order. |

| message or record | change | bytes |
| --- | --- | --- |
| `EventRecord` | Append `optional<int32> remaining_kw`, extrapolated by the detector. Steps of one element must be over `loss_window` (1 s) apart, or `is_same_loss` merges them; a return inside that window needs the sign of the step in that comparison. | 5 |
| `EventRecord` | Append `optional<int32> witness_kw`: the same loss by a meter that is not the sender's. The rule exceeds the table's value only up to the smaller of the two. One key states both, so this bounds a faulty input, not a stolen key. | 5 |
| `EventId` | A manual shed is `{contingency = UINT32_MAX, sequence = command ID}`, with `detected_at` the order's `issued_at`, so every controller makes the same record. Only a controller may send it. `covered_counts` covers it like any other. | 2 more |
| `BalanceNotice`, a new type | The body, encoding, policy and traffic class of `EventNotice`. The encoder must use it whenever the event or an earlier one is a return, an export or a manual shed. | 0 |
| Common section, next format | Columns for each contingency's sign and largest credible loss, and `balance_headroom` with the measured surplus. The format selects the rule: one budget. The maximum over prefixes is [in format 4](signed-balance.md). | about 3 for each contingency, before compression |
| `TableHeader` | Nothing. `default_state` already has the default's shed. | 0 |
| `Confirmation`, `LossHistory`, `RecordTrips`, `StoredEvent`, journal | They carry `EventRecord`, so only their limits change. A manual shed's record is derived in `apply` from its committed request, at L. `LossHistory` omits surpluses for a node whose level is unknown. | |

As built, `BalanceNotice` is only a type in the header, exports keep the old type, and a manual shed is a member of the detectors' reports: see [signed-balance.md](signed-balance.md).

**Gating.** A detector sends steps and surpluses only while the table that it names has level L, or, with no table, while `get_format_level()` is L. That is 0 from its start until its first table.
Otherwise it reports as before. Controllers send a manual shed's notice at committed level L. The winning table's level selects the rule.

**Mixed behaviour.**

- An episode can mix both kinds of record for one table life after the rise. A table below L reads a deficit step as a smaller loss of `power_kw - remaining_kw`, and skips surpluses. Stored episodes keep their table, so they keep their entries.
- The new type is not optional. An old node reads `power_kw` of 0 or below as a failed measurement, and sheds the whole entry: it would shed for a return. It drops an unknown type.
- An old substation reads each step of a run-down as a loss of `power_kw`, and its default would shed that once for each step. So records with `remaining_kw` use `BalanceNotice` too. It then sheds for whole trips only, and the make-up replaces the rest.
- An old detector reports a whole loss where its partner reports a step. The ranking picks either, and both are true statements of their own rule; the later steps replace `remaining_kw`.

## 2. Actuators and unit trips

Units get their own ID space, the generator's index. One `ActuatorId` space was the first proposal. But feeder IDs are stored in every table, trip, ledger entry and station file, and grow
with the model, so units would need a reserved range that makes bitmaps sparse. A later kind, such as a runback step, is one more list.

| message or record | change | bytes |
| --- | --- | --- |
| Common section, format 5 (done) | A list of units `{generator, substation, output_kw, supply, loss, own contingency}`, each contingency's indices into it, and `max_generation_trip_kw`. The first phase of the rule needs only this section, which every node has. A table with no units keeps format 4. | 9 KB more on stressed case1354pegase with 300 contingencies |
| `EventRecord` | Append `optional<EventId> commanded_by`, in a commanded unit's own loss report, for a substation that missed that event. | 10 |
| `TripRecord` | Append `ActuatorKind kind`; `feeder` is then the element. A feeder's record omits it (`min_field_count`), which keeps the echo equal. | 1 |
| `BreakerOrder`, `TripOrder` | Append `units`, for the replacement of a jammed one. Never in a close. | 1, and 3 for each |
| `TargetBitmap` | Nothing: no unit trips without a live table. | 0 |
| `GridModel`, `Settings` (done) | The register and the cap are part of the model, since they name its generators and change with a contract. The settings append `inhibited_units`. | |
| `StoredEvent`, `PrefixEntry` | Append the selected units. | |

**Gating.** The leader refuses a model with trippable units below L, so no table has any. **Mixed:** an old substation refuses the section, is degraded, and the planner arms none of its units. It ignores `units` in an order.
An old detector omits `commanded_by`; substations that know the earlier event drop the report anyway.

## 3. Leases

| message | change | bytes |
| --- | --- | --- |
| `TimeReply` | Append `optional<Lease>{oldest_version, newest_version, oldest_until}`, from the leader to a detector. `time_request` already ties it to this run and dates it. It is ignored inside a `DetectorTimeReply`, where a detector would be its author. | 20 |
| `Announcement`, a new type | `{version, earliest_activation}`, signed, from the leader to the detectors. It replaces `Settlement` (106). | 87 |
| `Heartbeat` | Append `announced_version`, the acknowledgement. | 5 |
| `EventNotice` | Append `candidates`: the other versions that can win, as differences from the named one. A silent site's possible versions stay in it. With more than 6 it is empty, and the hold is waited in full. It is advice for the hold, so it is not in the record. | 0 with no hold; up to 9 |
| `TripRecord` | Nothing. An early trip is recorded with the winner's version. | 0 |

**Gating.** The appended members can be sent at any level, since `hold` keeps its meaning and an old substation waits in full. Announcements and unscheduled tables start at L; settlement and the schedule stay in that release for the level
below, and are deleted in the next. **Mixed:** an old detector at L hears no settlement, holds every event, and never acknowledges, so the leader treats it as silent.

## 4. Immutable history records

[The design that was built](statements.md) is smaller: it appends a list of statements to `Confirmation`, `Acknowledgement` and `RecordTrips`, with no numbers. `TripRecord` has gained
`earlier_position` and `evidence`, so an actuator's kind follows those.

The echo in `Acknowledgement` makes every member of `TripRecord` part of the protocol, and costs 30 bytes a trip. Statements are numbered instead.

| message or record | change | bytes |
| --- | --- | --- |
| `Statements`, a new type, with a MAC | `{sent_at, incarnation, first_sequence, items}`. `incarnation` is random for each journal, so a replaced disk reuses no number. The datagram is filled by size. | 50, plus items |
| item `Report` | A detector's own `EventRecord`. Both detectors' are stored. | 53 typical |
| item `Selection` | `{event, table, feeders}` from each target substation, even if empty. | 38, and 3 for each feeder |
| item `Command` | Today's `TripRecord`, and the earlier position: closed, open or unknown. | 34 |
| items `Opening`, `Pickup` | `{feeder, time}`: an opening with no command, and an under-frequency pickup. | 16 |
| `StatementsStored`, a new type | `{incarnation, sequence}`: everything up to there is committed. | 39 |
| `RecordStatements`, a new log command | `{node, incarnation, first_sequence, items}`. Applying it twice changes nothing. | |
| Snapshot, archive | Append the statements, each node's highest sequence, and the aliases of event IDs. Older events stay as they are, labelled as derived; no statement is invented for them. | |
| Journal | Append `incarnation`, the next sequence and the unacknowledged statements. Its version stays 1, since an old substation overwrites a journal of another version. | |

**Gating.** A field node sends `Confirmation` below L and `Statements` at L. Items that it queued before the rise finish as confirmations, so controllers accept both for that release. After a restart it reads
its level from the journal. **Mixed:** an old node's confirmations become `Command` items with an unknown earlier position. An old substation states no selection, and the view says so.

## 5. The default's layout in the notice

Append `optional<DefaultStart>{layout, start_kw}` to `EventRecord`: 32 bits of the default's digest, and the summed loss before this event. It belongs in the record, since the preferred report must decide it for every substation. It is
needed in reports that name a live table too, because a degraded substation acts on those. The full `TableId` would take 20 bytes in place of 5; 32 bits suffice to tell a node's few layouts apart, and the signature prevents a chosen collision by an outsider.
A detector stores both values in a journal of its own.

**Gating.** Detectors can append it at any level. Substations use it only on a default whose header has level L, so that all of them change rule with one layout; the leader therefore recomputes the default at that rise. `TableRequest::loss_count`,
`removed_shares` and `LossHistory` are then unused, and are dropped in the next release. **Mixed:** an old substation refuses the new default's section, and keeps its last layout and its own sum. Its share is its own, so the error is bounded by that share. A report
without the member sheds no share.

## 6. Signatures for each node, and of a majority

[individual-keys.md](individual-keys.md) says what was built, and where it departs from this section.

| message | change | bytes |
| --- | --- | --- |
| `SignedReport` | `{bytes of the record, detector, epoch, signature}`, with its own domain prefix. The signature covers bytes that are forwarded unchanged: re-encoding would drop a later release's members. | 128 typical, 195 worst |
| `EventNotice`, as a new type | The sender's own `SignedReport` replaces the frame's signature, so the first copy costs 9 bytes more, and still one check. Earlier events are other sites' `SignedReport`s: 5 at worst and 8 typically, with further datagrams for more. A substation checks only those that it lacks, at about 70 us each. No bitmap. | 128 for each |
| Single entries | One more section for each contingency in the table's hash tree. A detector forwards that `TableFragment` in place of a bitmap. The tree's 8,192 leaves suffice for 1,000 contingencies. | a fragment |
| Top-up | A summary in the common section, from which a substation computes its own. The whole table, up to 310 KB, takes 1.2 s on a 2 Mbit/s link. The summary's size is not known, and both must be measured. | |
| `TableCertificate`, a new type | `{manifest, term, epoch, (controller, signature) for a majority}`, sent with section 0 and in each answer to a request. A controller signs when the entry is durable in the term that proposed it, so the signatures travel with the acknowledgements, and a majority of them is a commit. | 265 for 3 of 5; 333 for 4 of 7 |
| `TableFragment`, as a new type | No signature: the certificate vouches for the root. Its 67 bytes go to the payload. | |
| `BreakerOrder`, `TestOrder` | The committed order's part for one substation, as bytes, with a majority's signatures. Members that each repeat changes stay outside, under the sender's own signature, and can only narrow the order. A close order of 64 feeders only just fits. | 205 to 273 more |
| `PeerMessage` | A new alternative with the signatures of a log index. | 80 |

| option for the majority | why not |
| --- | --- |
| Signatures in every fragment | 134 to 201 more bytes of each 816: up to a third more fragments. |
| A threshold signature (FROST) | It would change no byte on the wire. But libsodium has none, and it needs a second round or stored nonces, which an old disk would reuse. |
| Each controller sends its own signed order, and the substation counts | Followers send 150 to 600 ms after the leader, and a substation must then hear a majority itself. |

**Gating.** This part needs L and a key epoch that has each controller's own key. `key_epochs` in the heartbeats already shows when every node has it. The epoch selects the scheme, so the rotation, which is possible only at L, switches it. The shared
key stays valid until the old epoch is removed, and so does the weakness. **Mixed:** an old node cannot load the new key files, and drops the new types. It is then without events, which makes this the one part in which `--ignore-silent-nodes` costs
a node its protection; removing the old epoch must wait for it.

## Order

Part 1 comes first, since the unit rule needs its running maximum, and both can share one section format if they ship together. Part 6 comes last: it freezes the record's bytes under a signature, and it deletes the bitmap, whose
limit the others reduce. Parts 3 and 4 are independent of the rest.

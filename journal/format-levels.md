# Upgrades by a committed format level

## Problem

Release 0.1 could not talk to 0.2, so that upgrade was an outage of the scheme. Within 0.2, each change found its own way past older builds: a wrapper that
looks like the removal of an alarm's acknowledgement, capability flags in Raft's status, and a flag in each log command for each change of its meaning. Nothing told a node what its peers could read. One
undecodable log entry stopped every controller, because each stored and acknowledged it first, and decoded it afterwards. [The next changes](format-plan.md) alter most messages.

## Decision

One number, committed in the log. A node writes a format only at its level, and decodes before it acknowledges. [The reference](../docs/reference/protocol.md#format-levels) has the rules.

| option | result |
| --- | --- |
| A new wire version, with both accepted | Release 0.2 drops another version, so a sender must know each recipient's. Multicast has no single recipient. |
| A capability flag for each feature | The combinations cannot be tested, and the replicas must agree on the log position at which a meaning changes. |
| A level that each node derives from what it hears | Two substations would evaluate one table differently. |
| **A committed level, copied into each table's header** | Kept. The wire version stays 3. |

"The previous wire version" now means the previous release's encoding. The old test changed a version byte of one notice to 2. Accepting that would have been wrong: 0.1 had another entry rule.
Its replacement has one datagram of each of the 14 types from 0.2's encoder, with every member set, and checks both directions.

## When the level rises

| option | problem |
| --- | --- |
| As soon as the last node reports it | The restart that could reveal a fault also ends the rollback. |
| Only by an operator | Fixes that need the level stay off wherever the step is forgotten, and the previous release's procedure does not have it. |
| **After 30 s with every node heard; an operator can hold it or finish it** | Kept. 30 s is three table lives, and a choice, not a measurement. |

- **A silent node blocks it,** even if it last reported the new level. A node that is stopped for a rollback looks exactly so. The operator can overrule that, but never a node that is heard with the old release.
- **An open episode or command blocks it,** so that each ends under the rules that it began with.
- **A new deployment does not wait for silent nodes,** or it would never have its level during commissioning. It waits up to 1.2 s after the controller's start, to hear the nodes that run: empty disks in the middle of an upgrade look like a new deployment.
- **The hold is in the log, in the wrapper that 0.2 ignores,** since it must not itself end the rollback. It gates only the leader's proposal, so a replica that lacks it cannot diverge.
- **The level is never lowered.** The state has been converted by then, and a reverse conversion for each feature would be code that is almost never run.

## Old nodes afterwards

An old controller must stop before it votes, so the level is in `user_version` of its store, which 0.2 checks first. The entries' first byte stops one that was down.

I wanted an old substation to refuse its data too. Release 0.2 has two ways: another journal version, which it takes for damage and overwrites, and another deployment ID, whose message tells the
engineer to move the directory away. Both lose records. A substation that does not start also has no under-frequency stages. So it runs, is alarmed, and is sent no close.

## What I had missed

Appending a member is not always compatible. Every controller splits a table into fragments by itself, from the decoded header, and a field node joins fragments from any of them. An old controller would drop the
appended level, and serve other bytes under the same table ID. So a hashed struct omits its appended members while they have their defaults. The same holds for a trip record, which is acknowledged by its echo.

## Undecodable entries

A follower that only refused the entry would keep following a leader that can never commit again. So it ignores that peer until it restarts, and the leader loses its majority.
The holder does not discard its whole store: if every controller held the entry, that would erase the history. It keeps a copy, and ends its log before the entry, which recovery
treats as an old disk. No client can have had an answer from beyond an entry that no replica can apply.

A snapshot is decoded by its author, and by a follower before it stores it. That takes too long for the thread that reports trips, so the follower holds that peer's segments until a worker has the verdict.

## The test of both releases

Its first runs found two breaks in changes that touched no message. A new setting made `rasctl settings set` fail between the releases, because `rasctl` sent every member; it now sends those that change.
And the import limit of every stored table read back as 0.

Building release 0.2's four programs at `-O0` with a precompiled header took 47 CPU minutes on a loaded host, and 11.5 with 16 files in each translation unit.

Two of my expectations were wrong. A settings revision's rollout state is not stored, so it differs just after a restart. And the local default of 0.2 sheds 50 MW for the test grid's line and alarms it, with 0.2's own daemons too.

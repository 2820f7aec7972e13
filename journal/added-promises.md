# Promises added since release 0.1.0

An independent tester, a model, compiled this list by comparing README.md, CHANGELOG.md and docs/ with
what release 0.1.0 promised. Each row is a checkable statement that is new or has changed, and a
violation is a bug. The list does not judge whether a promise holds. Sources are under `docs/`, except
README.md and CHANGELOG.md.

## Guarantees

| ID | promise | source |
| --- | --- | --- |
| NP1 | What overlapping events open is one committed version's entry. | guarantees.md: P1 |
| NP4 | One physical loss is shed for once. | guarantees.md: P4 |
| NP6 | No substation uses the local default unless its table is over 10 s old. | guarantees.md: P6 |
| NP8 | Every real loss is detected, and the operator is told beforehand of a shed that cannot secure the grid. | guarantees.md: P8 |
| P9 | The shed never takes the frequency over nominal + 3%. | guarantees.md: P9 |
| P10 | What an operator is shown is true, or is marked as stale or unknown. | guarantees.md: P10 |

## Detection and the field

| ID | promise | source |
| --- | --- | --- |
| DE1 | With three relays, one failed relay neither causes nor prevents a shed. With two, it cannot cause one. | reference/detection.md: Voting |
| DE2 | A loss needs power within the last 500 ms that had flowed for 250 ms, so a failed reclose or breaker test is no loss. | reference/detection.md: Voting |
| DE3 | One detector at either end of a line suffices. Power that vanishes behind a closed breaker is a loss after `power_loss_delay_ms`. | reference/detection.md |
| DE4 | A silent, invalid, inconsistent, chattering, disagreeing or wrongly scaled input raises `detection_degraded` or `detection_lost`, and fails the functional test. | reference/detection.md: Supervision |
| DE5 | A starting detector's elements count as undetectable, and a site with no detector is alarmed within 4 s. | guarantees.md: A secure grid |
| FI1 | A starting node neither reports nor sheds until another node has told it the time. Nodes start with one plane down. | internals.md: Time; CHANGELOG.md |
| FI2 | A replayed finished event trips nothing, even on a wrong clock. Clock errors do not block tables. | internals.md: Episodes; CHANGELOG.md |
| FI3 | Under-frequency stages spare protected feeders, trip inhibited ones, and restart their delay at each rise of 0.01 Hz. | arming.md; reference/rasctl.md: Settings |
| FI4 | An over-frequency reclose closes only a feeder measured closed, tripped automatically within `overfrequency_reclose_s`, and measured open. It is alarmed, and 0 disables it. | arming.md: Over-frequency reclose |
| FI5 | A degraded substation follows the published rule, by the reported MW and its own measurements. A live table counts its share. | reference/local-default.md; arming.md |
| FI6 | Every `[timing]` value in its range works, and a difference between nodes raises `timing_mismatch`. | reference/configuration.md: Timing |
| FI7 | A watchdog restarts a daemon that hangs for 5 s. SIGHUP also reloads peers' addresses. | reference/configuration.md: The daemons |

## The shed

| ID | promise | source |
| --- | --- | --- |
| SH1 | No entry exceeds the safe surplus. A storm withholds relief, raises `relief_withheld`, and sheds it within 10 minutes while a branch is overloaded. | arming.md: Bounds; internals.md: Make-up |
| SH2 | A set of up to three sheds at most the sum of its `contingency_caps_mw`. | arming.md: Bounds |
| SH3 | A zone never loses more than its `zone_caps_mw`, through any number of events, make-ups and manual sheds. | arming.md: Bounds |
| SH4 | A feeder is armed for a branch only if it relieves it by `min_relief_percent`. | reference/rasctl.md: Settings |
| SH5 | Named groups of up to eight elements are verified or alarmed. An insecure case names its cause, branch and generator advice. | arming.md: Assurance |
| SH6 | `verified_by` is `ac` only for a current AC pass. A failing single is corrected or raises `ac_insecure`. | arming.md: AC check |
| SH7 | A supply is shed for no more than it carried. | CHANGELOG.md: The shed |
| SH8 | A storm moves to each new table and sheds no more than its entry. | CHANGELOG.md: The shed; internals.md: Episodes |
| SH9 | Feeders at a silent substation are armed only as a last resort, and such a single is alarmed. | arming.md: Measurements |
| SH10 | The make-up counts each MW once, and treats a feeder as shed unless measurements show it closed. | internals.md: Make-up |

## Commands and alarms

| ID | promise | source |
| --- | --- | --- |
| CM1 | A command's result is what the breakers did: `completed` (95% shed, all closed, or test passed), `partial`, `failed` (none operated) or `unconfirmed`. | operations.md: Operator commands |
| CM2 | `operated_feeders` have operated, `failed_feeders` have not, and `actual_mw` is the measured load of the former. | openapi.yaml: Command |
| CM3 | Any result but `completed` raises `command_failed`. Late evidence can change it for two minutes. | operations.md: Operator commands |
| CM4 | A manual shed answers within 9 s: 200 if completed, 202 in progress, otherwise 502. It replaces failed feeders for 6 s, and gets 409 if it would exceed the frequency limit. | reference/api.md; operations.md |
| CM5 | A restoration takes 3.4 to 5.4 s, skips inhibited feeders until another restoration, and tries for two minutes or until a new event. | CHANGELOG.md; operations.md: Operator commands |
| CM6 | Nothing is restored below the first under-frequency stage, and restored load is protected from its first moment. | internals.md: Restoration |
| CM7 | A functional test fails if a relay input is faulty, a line end is unwatched, or a command is late. | operations.md: Operator commands |
| CM8 | `rasctl shed` and `restore` wait for the outcome. `restore` stops with status 1 at a new event or under-frequency shed. | CHANGELOG.md; reference/rasctl.md |
| NA1 | Each alarm has a severity, named elements and a runbook. `/alarms` lists the most severe first. | alarms.md; openapi.yaml: /alarms |
| NA2 | An alarm that returns within 10 s is intermittent, and clears 10 s after its condition. | alarms.md |
| NA3 | An acknowledgement holds on every controller and through restarts. It ends when the alarm clears or names a new element; an outdated `raised_at_us` gets 409. | alarms.md; openapi.yaml: /alarm-acknowledgements |
| NA4 | `table_outdated` is a notice for 10 s. Notices need no acknowledgement. | alarms.md |
| NA5 | `event_path_lost`, `event_path_degraded`, `meter_imbalance`, `model_outdated`, `ac_base_case` and `underfrequency_shed` follow their stated conditions. | alarms.md |

## Reads and connectors

| ID | promise | source |
| --- | --- | --- |
| RD1 | A read is linearizable: it shows every write answered before it began, or gets 503. | reference/api.md; openapi.yaml |
| RD2 | With `allow_stale=true`, and on `/status`, `/health`, `/alarms` and `/grid`, an unconfirmed answer has `RAS-Stale: true`. | reference/api.md |
| RD3 | The matrix shows `protected` only if a loss would be detected and its shed would secure the grid; otherwise `on_default`, `unprotected` or `out_of_service`. | operations.md: The console |
| RD4 | What-if sheds nothing for open or undetectable members, and leaves unreachable feeders closed in its verdict. | openapi.yaml: Entry |
| RD5 | A settings revision is `pending`, `partial`, `in_force` or `superseded`, and takes effect within two tables. | openapi.yaml: Revision; operations.md |
| RD6 | A resumed stream gets every later event, or first a `reset` with the reason `gap` or `other_stream`. | openapi.yaml: /stream |
| RD7 | An event's `entry_mw` is null until it is committed. `/underfrequency-sheds` lists each run of such trips. | openapi.yaml |
| RD8 | The API enforces its limits: 2,048 connections, 5 s idle, a 32 KiB header, 10 s for a request, 8 KiB before authentication, 32 MiB for a model. | reference/api.md: Limits |
| RD9 | rasctl uses the first controller with a quorum, and accepts `SUBSTATION/FEEDER`. | reference/rasctl.md |
| NI1 | IEC 104 has a point for each alarm and each unprotected contingency. Point 102 ignores notices, and an undetectable contingency's MW is 0. | reference/iec104.md: Points |
| NI2 | A feeder's point is on from its trip to its restoration. Points are invalid without data, and not topical when stale. | reference/iec104.md: Points |
| NI3 | A standby link gets the changes that its redundancy group has not acknowledged, and no others. | reference/iec104.md; CHANGELOG.md |

## Storage, model changes and upgrade

| ID | promise | source |
| --- | --- | --- |
| NS1 | Tables continue when a centre restarts with one controller down. Full or slow disks stall no election. | CHANGELOG.md; internals.md: Consensus and recovery |
| NS2 | Another deployment's data is refused, and a database error deletes nothing. | CHANGELOG.md |
| NS3 | Wrong clocks and reused numbers neither duplicate nor drop an event in the history. | CHANGELOG.md; internals.md: Reports |
| NS4 | An event that only one substation names, with its element closed, is stored after 10 s with `unknown_event` and no make-up. | internals.md: Reports |
| NS5 | Controllers keep 32 model revisions, and 4 MiB of tables (32 to 256). | operations.md: Back up and restore |
| MO1 | Protection stays in force through a model change. A preview commits nothing, a stale revision gets 409, and a rollback is a new revision. | operations.md: Change the equipment |
| MO2 | Elements keep their IDs, also when retired, and events keep the names of their time. | operations.md: Change the equipment |
| MO3 | A node that missed a change catches up or raises `model_outdated`. No table arms a feeder that its node does not know. | operations.md: Change the equipment |
| MO4 | `model provision` gives keys to new nodes only, keeps edits of mapping files, and copies each file that it rewrites. | operations.md: Change the equipment |
| MO5 | `model commit` takes settings only for added elements, and never lifts a feeder's protection. | reference/rasctl.md: CSV registers |
| MO6 | An import neither raises ratings nor adds an interconnector unless asked. Registers may have annotated headers and no-break spaces. | CHANGELOG.md |
| UP1 | Configuration, keys and data of release 0.1.0 open as they are, and the documented rollback works. The local default works about 5 s after the start. | operations.md: From release 0.1 |
| UP2 | The commissioning walk-through works as written, and `make package` builds six packages. | commissioning.md |

## Conditions that are new or have changed

| ID | condition | source |
| --- | --- | --- |
| NC1 | In a storm, an event can be in two episodes, and what an earlier table opened stays open. | internals.md: Episodes |
| NC2 | A detector reports no opening from before its first 250 to 500 ms, and one faulty detector can shed. | guarantees.md: A secure grid |
| NC3 | A substation that dies within 100 ms of a trip may leave no record, and one that has just started may record 0 MW. A loss that opens nothing is lost if its detectors restart before a quorum exists. | guarantees.md: The history |
| NC4 | The local default secures singles on the intact grid, has no make-up, and can double the shed at degraded substations that no controller hears. | guarantees.md: The local default |
| NC5 | A site that has missed tables can name an old one for 10 s. | guarantees.md: The amount |
| NC6 | IEC 104 can miss an alarm that lasts under 150 ms. | reference/iec104.md: Points |

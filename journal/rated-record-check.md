# Clients' records at rated size

An independent tester (a model) wrote a load script and a checker. They record the operators' requests, the streams, an IEC 104 master for
each controller and the breakers, while nodes are killed, paused, cut off and restarted. Neither is part of this repository.

| code | seed | seconds | episodes | wrong amounts | other violations |
| --- | --- | --- | --- | --- | --- |
| 2764152 | 7301 | 900 | 69 | 5, among them 8,834 MW for 5,980 | 2,318 default trips at substations that were not degraded, and others |
| 8e98a0a | 90301 | 582 | 41 | 0 of the 39 that were checked | 3 in 1,828,430 checks |
| a020ceb | 915827 | 450 | 36 | 0 of the 35 that were checked | 921 flags in 2,504,283 checks, of which 24 are real |
| 311ac6d | 90417 | 300 | 22 | 0 | none confirmed in 1.45 million checks; see below |

The second run had 69 losses, 38 faults and 413 writes. None of its 3,651 reachable targets tripped late. Its three violations:

- [An action was dated before its request](bugs/operator/action-dated-before-request.md).
- [A functional test mixed two versions](bugs/operator/functional-test-mixes-versions.md). One detector lacked the newest table over 1 s after its push,
  with no injected fault. Why is not known.
- One table's balance list was not in the order of its settings' priorities. That was not examined, but a table keeps the earlier order after an event.

The first run's records were not kept, and a seed does not fix the interleaving of the script's threads. So its five wrong amounts are not diagnosed.

The third run was made by a tester (a model) who wrote none of the fixes. It had 63 losses, 31 faults and 323 writes. None of its 9,266 trips was late, and no acknowledged record was lost.

| flags | cause |
| --- | --- |
| 3 | A table was skipped with no fault active, against none in the second run. Twice the leader heard "0 of 1200 substations", probably by the [rule for backlogs](bugs/amount/table-from-telemetry-backlog.md). The third was a change of leader that is not diagnosed. |
| 21 | A substation restarted within 3 ms of five manual trips, which were not stored. Restorations left them open, and IEC 104 dated them 31 to 551 ms late. |
| 883 | Three losses had [two IDs](bugs/operator/stream-announces-replaced-id.md), and the checker matches by ID. With the IDs merged, their reports and history are right. |
| 13 | The checker's own errors: an event in the wrong episode, and an acknowledgement that ended rightly. |
| 1 | A client received a timely status after a stall of the host. |

It had no trip on the local default or a stage, and did not check security, the procedures, the console or most limits of the API.

The checker does not compute the local default's targets, or the total of a storm.

The fourth run used a new script and checker, and was made by a tester (a model) who wrote none of the fixes. It had 38 losses, 11 rounds of faults and 159 writes. None of its
3,967 trips was late, and none of 4,360 acknowledged records was lost. These were seen once, and are not diagnosed:

- A table was skipped with no fault active. The one before took 1.9 s to compute, after a stall of 2.85 s on one core.
- Just after 66 s without a quorum, one controller's `/zones` answered 200 with no shed feeder, although nine were open. Another was right 1.4 s later. [The estimator](one-estimator.md) has since removed a cause that fits.
- Seven changes of IEC 104 event points were missing, which the checker excuses only by the faults of that time.

That checker takes the entries from the controllers, and checks neither the reports' deadlines nor branch security. The run had no trip on the local default or a stage.

## The testers' scripts

On f1a6e5f, 149 of the 160 scripts that reproduce the first testers' finds passed on an overloaded host. Some had been ported to the new
formats. Six more passed on a later build and a quieter host, one of them after a port to restorations in steps. Two show open bugs: a
line without a position, and two restarts before an exclusion. Three cannot run: one input is now refused, one refusal no longer occurs, and one needs a 0.1 build.

The developers then ported those three, with no independent review. On 96d546f, 158 of the 160 passed. One of the others shows the two restarts. The line without a position
expects more than its small grid's safe surplus, so its control fails too; a copy on a larger grid passes.

On a020ceb, at a load average over 200, 155 passed. These three also failed, and were diagnosed later:

| script | cause |
| --- | --- |
| `default_blocked_by_obsolete_calculation` | [The product](bugs/local-default/slow-default-opens-inhibited-feeder.md). With eight busy loops on its four cores, it failed before the fix and passed after it, in one run each. |
| `reports_forget_earlier_event` | Both. A late trip on a slow host twice showed [a wrong prediction](bugs/local-default/default-targets-from-uncommitted-version.md), which fits the first failure; that run's records are lost. The script also relied on the entry's last feeder, whose selection depends on the load level. It passes with the fix and the substation before that one. |
| `damaged_free_page_blocks_recovery` | The script. Its three clients could not commit 10,000 entries in 140 s on a busy host, so the file was never damaged. With eight clients and 300 s, the controller moved the damaged store aside and recovered. |

The scripts were ported again for 324a349, since the earlier ports were not kept. There, 155 of 160 passed on a busy host, among them those three.

| script | result |
| --- | --- |
| `known_h2_restart_with_one_controller_down` | Shows its open bug. |
| `line_without_position_stays_in_service` | Fails as before: 75 MW shed, and 159%, alarmed beforehand. |
| `embedded_dc_line` | Cannot run, since its input is refused with the cause. |
| `shed_answered_400_opens_feeders` | Its shed was refused with 409, and nothing opened. The script counts any 4xx as its bug. |
| `table_from_queued_telemetry` | No verdict: it asks for an entry while no table is active, and gets 503. |

A tester (a model) read the ports. `upgrade_keeps_old_default` cannot show its bug any more, so its pass means nothing. Four others are weaker than their originals:
two exercise only a restoration's last step, and two have lost a precondition. No port was run against 2764152.

# rasctl's exit status was not the outcome of its write

**Found by** independent testers of the API, the clients and the operator's tools (models).

| how it showed | cause | fix |
| --- | --- | --- |
| `settings set` exited 0 and sent nothing. | It skipped a write that equalled a read. | It commits equal settings too, which also ends any earlier change of unknown outcome. |
| `rollback ""` committed revision 0, and `010` revision 8. | CLI11 reads an empty value as 0, and a leading zero as octal. | Every option refuses an empty value and reads decimal. |
| `shed` opened 35 MW and exited 2 with "command 1 is not stored". | A 404 from a controller without a quorum was not marked stale. | It is marked. rasctl follows a command with current reads only, and exits 3 with the command's number if it sees no end. |
| A committed restoration that waited for an overload to end exited 1, as a refusal does. | Every result but `completed` gave 1. | A command that may still operate breakers gives 3. |
| `alarms acknowledge A B` acknowledged A, and said that nothing had changed. | B was checked after A's commit. | It checks every key first, and an error names the number of committed requests. |

**Cost.** An unchanged `settings set` adds a revision.

**Tests.** `tests/operator/test_write_outcomes.py` and `Api.NotFoundFromAControllerWithoutAQuorumIsMarkedStale`.

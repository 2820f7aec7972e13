# The baseline

**`9cfdd76`** is the first commit shown to run the whole job at rated size and on a public grid.
Later speed claims are measured against it, unless they name another commit.

| criterion | evidence |
| --- | --- |
| `rated.toml` passes on five seeds, is armed within 30 s, and every controller receives 59,000 datagrams/s | Seeds 1 to 5. |
| The same with ACTIVSg2000 | Seed 1. |
| Killing the leader before an event changes no trip, and a partitioned zone is reported within 150 ms | `leader_killed_before_event.toml` and `zone_partitioned.toml` at rated size, on the earlier commit `601ff7e`; on this commit, in their small versions. |
| The audit fails on a planted violation of each promise | `tests/audit`. |

`8df0130` was the first to pass `rated.toml`, and `9aafa76` passed its five seeds. Neither passed
on ACTIVSg2000: the first computed its tables too slowly on a busy host, and the second missed two
events during a push. [scenario-runner.md](scenario-runner.md) has the cause.

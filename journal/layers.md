# Layers, narrow contexts and parameter structs

## Problem

The ten top-level directories had no include cycle, but the six subdirectories of `src/arming` formed one, and so did six of `src/controller`. Each was one
library, so nothing objected. The trip path included `src/admin`. `Controller` had about 65 members in 1,300 lines, and passed all state to every component
through one `ControllerContext`, which a change of the grid model destroyed and reconstructed in place. About 330 named durations stood in single source files, with their
inequalities in comments at best.

Each step below had to reproduce the simulator's output: about 625 files of records and verbose logs, from eight seeds of four mixes, compared by checksum with
the parent commit's. Each did.

The comparison did not cover files that name source paths or read the manual. Four planted bugs of `sim/mutations` kept their old paths, and a test that
takes a command from `operations.md` lost its line in the rewrite. Both failed in the next full run of the suite.

## Layers

| option | verdict |
| --- | --- |
| One CMake library for each directory | Not enough: all share one include path, so a header-only cycle still builds. |
| A private include path for each library | Every include would change, and each library would need a second level of directories. |
| A step of the linter | It runs minutes after the mistake, and only in CI. |
| **An ordered list, which a CMake script checks before any library is built** | Kept. It takes 0.3 s, needs no further package, and leaves the unity build as it is. |

A total order is stricter than a graph without cycles, and `src/layers.txt` can be read in one pass. Its cost is that it permits more than is used: `controller/tables` may include `controller/model`.

I had expected to split many files. The graph of single files had no cycle, so moving whole files was enough, with two exceptions: `ComputeOptions` left `compute_table.hpp`,
and `apply_unit_trip` moved to the estimator. The cycle of `analysis` and `optimization` was four layers under two names: network, draft table, proofs, and planning.
The check's first run found one edge that my own sort had missed.

## Contexts

| option | verdict |
| --- | --- |
| A reference parameter for each object | The plainest. But a planner needs five, and passes them down through some 60 free functions, so about 600 lines would change. |
| A few role interfaces, as base classes of one context | No line changes. But most components would get the widest role, and the object would still be reconstructed. |
| **`ContextOf<uses::State, ...>`, a list of grants that converts to any narrower list** | Kept. Only declarations change, and `context.model` became `get_model()`, which reads the state and so cannot go stale. |

A script derived each list from the uses and the calls. Of 59 free functions on the three read-only aliases, 19 need only the replicated state, 32 the estimator too,
and 8 raw telemetry. Only two free functions can reach the accounts or the upgrade's status, and none the outbox. The lists also show what is still wide:
`RequestForwarder` needs eight of the nine grants, because it decides every kind of request.

`Controller` keeps the ticks, in 200 lines. `ConsensusDriver`, `MessageRouter`, `ModelScope`, `AlarmCollector` and `ViewBuilder` each own their state. These six still see every
component, through `ControllerComponents`: a router that names twenty constructor parameters would be no narrower.

**Not done.** Constructing each model-dependent component anew from its predecessor. Six of them still need their call in `ModelScope::adopt_model`.

## Release 0.1

The plan was an offline conversion, after which the daemons could forget that release. It cannot work on one store, so I did not build it: release 0.1 kept no commit index, so a
controller cannot tell which entries are final, and cannot replace them by a snapshot. Converting all five stores together would need every controller's disk in one place.

So `migrate_command` converts each entry as it is applied, and the state machine knows one form of a table and of a make-up. `migration.cpp` also has that release's episode rule.
Little could be deleted, since its data must still open whole:

| what stays | why |
| --- | --- |
| Two members of `EventRecord`, and the removed fields' positions | The encoding is positional, and release 0.2 has them on the wire. |
| Three flags and two optional members of log commands | A replica with that release's log must reach the same state as one with its snapshot. So the replay must not add names to an action, remember a conflict, or raise the shed revision. |
| The history ID of a store that has none, and the check of a layout with no deployment ID | They decide whether the data may be used at all. |

## Parameters

Each directory has one `*_parameters.hpp`, and the inequalities that its comments had stated or its code assumed are `static_assert`s. None was violated.

| option | verdict |
| --- | --- |
| A struct that each component is constructed with | Nothing sets another value, so it would add a constructor parameter to nearly every class for no caller. `EstimatorParameters` has this form, because it derives from the timing settings. |
| **Static members** | Kept. They are checked when the code is compiled. A change of one value now rebuilds every file that includes the struct. |

**Not done.** The six timing settings are still one object for the process, and not a value that is passed. IDs are still aliases of one integer type.
A few durations that only one function uses stay in that function.

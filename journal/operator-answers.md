# One source for each answer to the operator

## Problem

Several screens computed the same quantity separately, and disagreed. On `scenarios/small.toml`, a manual shed of 50 MW opened 67.3 MW. The matrix and the
overview counted the entry of an element whose loss would shed nothing, while what-if gave 0. An event omitted what the under-frequency stages had opened.

## Manual shed

`select_manual_shed` serves the preview and the leader. It takes whole priorities, and solves a subset sum over at most 64 feeders of the last one, in 2,048 buckets.

| Request, MW | First feeders in order | Closest fit |
| --- | --- | --- |
| 10 | not measured | 10.24 |
| 50 | 67.3 | 50.004 |
| 100 | not measured | 100.0 |

A close fit depends on meter noise: in one test, two requests 8 s apart selected `{250}` and `{267, 276}`. Selecting again at the confirmation would therefore
open other feeders than the dialog showed. The request carries the previewed feeders instead, and the leader refuses them if one has become unavailable or their
load no longer fits within 3%. Four tests had relied on a shed taking a zone's first feeder, and now name it.

## Armed load

`compute_armed_load` replaces the sum that the matrix stored, which could not depend on the health of the field. Adding a second, effective member beside `armed_mw`
would have broken no program, but would have left the misleading value under the obvious name. `armed_mw` changed, and `entry_mw` keeps the old value.
A target that is unreachable still counts, as it does in what-if, but its entry is not shown as verified.

## Raised times of alarms

A restarted controller gets them from its peers, in the report that controllers already exchange. Committing them to the log would also survive a restart of all
controllers, but needs a new command and a write for each change of an alarm; it was not built. The inherited time is only published, and does not order acknowledgements.

# The history stores statements

## Problem

The history derived an event's version, its targets and even its trips from whichever reports had arrived. Eleven known issues had that cause.

- A crew's opening became a trip if its substation had just crashed.
- In a split network the history named a version that no node had used: only the local default's later trips had opened anything, and those name no version.
- A report that no substation had heard could win, and a late event could not join an episode that was final.
- [A run at rated size](rated-record-check.md) lost five manual trips to restarts, and seven changes of IEC 104 event points.

Each earlier fix had added a condition to the inference. `LedgerReconciler` had six for when an open target was not a trip.

## Decision

Each node states what it did or saw, and the history only adds those statements. The version, the episode and the entry are a function of them.
[Internals](../docs/internals.md#history) lists the statements.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How is a statement identified? | By its content, in a list appended to `Confirmation`. Storing it twice changes nothing. | Sequence numbers for each journal, as [planned](format-plan.md). They save the echo, but need three new types, an incarnation and a counter for each node in the snapshot. One statement that cannot be stored yet, such as a lone witness's, would also block all later ones. |
| Who states an empty selection? | Every substation, but only if the report was held or names another version. | Always: 1,200 more confirmations for each event, which say nothing when a settled table is named. Never: the split network above has no other evidence. |
| How are selections stored? | In groups by report and table: 3 bytes for a substation and 5 for a feeder. | One record each: about 100 bytes, or 120 KB for an event at rated size. |
| What is an event's entry on the local default? | The prediction, less what a substation's selection refutes. It is unknown until a report or a selection names the default. | No prediction, as planned. A substation that never heard the event states nothing, so its targets would be skipped silently. |
| How does a manual trip survive a crash? | The committed order, and the substation's statement that it found the breaker open. The record says so. | A journal write before the command. That puts the disk before a trip, and fails with a slow or lost one. |
| What is a command before the first position? | A trip whose earlier position is unknown, with no MW if the ledger has the feeder open. An unchanged counter cancels it. | Believing the journal: an old one loses real trips. |
| Are episodes computed on read? | No. They are stored, and derived again on each change, with no time after which they are final. | On read, every poll would evaluate tables, and old episodes would change when their tables expire. |

IEC 104 sampled the state "an event is open". A controller that learned of an event after a table had covered it sent nothing, and neither did a second event while
the point was on. The points now follow the records, as the feeders' points did.

Release 0.1 had no timing settings, so its log is replayed with its constants. My first attempt stretched the table's life to fit each report, before I read that release's code.

## What remains

The rules for a final record stay for format level 0, since that release's log must give the same state. They go with that level.

An event's trip whose substation dies before its confirmation is now an opening of unknown cause. It was an inferred trip before, which was usually right.
The target's status is still `tripped` if telemetry shows it open, and the ledger still lists it, so it can be restored on a confirmation.

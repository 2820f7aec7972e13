# Changing the grid model in service

## Problem

The model was a file that each controller read at start-up, and every ID was an index into it. One more feeder meant a new
deployment: new keys for 1,403 nodes, an outage of the scheme, and empty data directories. Editing a rating in `grid.json` worked by
accident, and left the local default as it was.

## IDs

| option | verdict |
| --- | --- |
| Renumber, and translate between revisions | Every message, table, journal and mapping file would need a revision, and a node with the wrong one would open the wrong feeder. |
| Append-only IDs with a retired flag | Chosen. Two nodes can disagree on which IDs exist, but never on what one means. So events and tables need no revision, and the trip path is unchanged. |

The cost is a slot for each retired element, for ever. A retired contingency is `out_of_service` in each table; a test shows that the
other entries are those of a model that never listed it.

Engineers do not keep IDs in their cases and registers, so the controller merges by name, and that merge is the only way to make a
revision. The invariant then holds by construction and needs no second check. Parallel circuits and the units of one station have
no names. Matching them by position would give circuit 2 the ID, and so the meter, of a deleted circuit 1. That input is refused.
A contingency is identified by its element and not by its name: a detector with an old mapping must not report one element's loss under another's ID.

## Controllers

| option | verdict |
| --- | --- |
| Files, and a rolling restart | A controller on the old file applies tables with IDs that it lacks. It needs a two-phase protocol, and nothing proves that the five files are equal. |
| Rebuild the whole controller in process at the log entry | All five lose their telemetry and their open targets at one instant: no table for the 1.5 s warm-up, and missed reports. |
| Keep the controller, and move each part to the new model at the log entry | Chosen. Seven parts hold something from the model. Since IDs are stable, each only grows its vectors. |

The first two were rejected on paper. The risk of the third is a part that is added later and keeps a size from the old model.
`tests/controller/model_change_test.cpp` therefore lengthens every list, at ten phases of the table cycle and inside an open episode.

Tables of the earlier model stay in force for up to 10 s, and some 20 places index them by the model's IDs. Instead of a bounds check
in each, a stored table knows the model in force, and decoding pads it. The table that is being computed at the change is still
proposed, because a skipped slot would hold every event for 2 s. The API and the review of a past episode use the table's own model, or a
lowered rating would turn last month's secure entry into an alarm.

A change of the model also commits a revision of the settings. That one step gives the new local default, the rollout state, and the
conflict with a concurrent change of the settings. It brought a trap: rolling the settings back to before a hospital's feeder was added
would have lifted its protection. Added elements now keep their current settings in a rollback.

## Field nodes

A substation drops a notice with an unknown contingency, even one that is only listed as an earlier event, and cannot verify a new detector.

| option | verdict |
| --- | --- |
| Copy files to all 1,200 substations before the commit | A substation that was missed silently ignores the new contingency, and never catches up by itself. |
| Put the sites in every table | About 1 kB more every 2 s, and nothing after a restart without controllers. |
| Put the sites and the added detectors' public keys in the local default | Chosen. It is already signed, fetched, relayed and stored. |

So the commit comes first, and files follow only where the site's own wiring or an address book changes. Each heartbeat carries a digest of the
equipment that the node's files are for. While it differs, tables arm only the feeders that the substation reports. My first idea was
to compare revision numbers. Then the rollback of a register that retired half the feeders by mistake would have left them unarmed until every
substation had new files. The digest is written by provisioning and not computed by the node, since sites edit their files.

A node whose own equipment changes restarts. Rebuilding it in process would lose the same state, and a restart is a fault that the simulator already covers.

## Results

At rated size on real processes, with a quarter of the telemetry, on a host whose load average was over twice its 32 cores:

| step | result |
| --- | --- |
| `rasctl model commit` or `rollback`, four times | 1.5 to 3.0 s; a preview took 5.4 and 6.4 s |
| Longest cycle of one controller's main thread at those changes | 7 to 10 ms, and at most 4 ms otherwise |
| Until all 1,200 substations held the new table and default, three times | 7 to 14 s |
| The largest loss, 0.4 s after a commit | 1,000 of 1,000 targets, the last at 68.5 ms |

A throwaway script committed 118 random changes in two runs, among 138 losses, to controllers built with the standard library's and Eigen's
bounds checks. It included islands, no feeders at all, and a grid with AC data. No controller stopped. It found one fault: the matrix
of a table whose model had left the retention answered 500, because named groups have no stable IDs.

The real-process tests found a retired feeder left in `node.toml`, which stopped its substation from starting. Rereading found that provisioning
at revision 0 would have replaced the local default from which the controllers replay their log. Twice the test was wrong and the scheme right: it removed
live equipment from the mock plant at the commit, and once the scheme duly shed for the loss of the retired import.
The rolling restart once missed a loss, because the test left out the documented 5 s pause: it stopped side B at once after starting side A,
which reports itself healthy but watches an element only after 250 ms of power.

## Limits

- A new detector site that is not yet running holds every event, as any silent site does.
- The local default gives a new substation its share from the commit on. Until that node runs, the default falls short by that share.
- A controller that restarts without a quorum has the model of its last snapshot, and reports no event of a contingency that was added since.
- The deterministic simulator does not change the model. Compound faults during a change are covered only by the directed tests.
- The rolling restart is tested with one build. No second release with this wire format exists yet.

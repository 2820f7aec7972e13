# An exemption belongs to a permanent asset key

**Problem.** Protected and inhibited feeders were lists of IDs, and an ID is a breaker at one substation. A moved load got a new ID, and
`keep_moved_exemptions` guessed the move from an equal name in one commit. It had been patched into commits, model rollbacks, settings rollbacks and
backup recovery, and seven expected-failure tests remained. A move in two commits, a rename, or a rollback past a retirement each armed a hospital,
and an unrelated "Bay 7" inherited an inhibit. A settings rollback or a restore lifted any exemption that was set later, with no move at all.

**Decision.** `Feeder::asset_key` identifies the load, and several IDs can share it. `arming/exemptions` is the one place that changes exemptions, always for every
ID of an asset. Rollbacks copy the present exemptions, and model commits only add.

## Options

These were compared by counterexample. Nothing here is on a timed path.

| question | option | result |
| --- | --- | --- |
| What do the settings store? | Keys | The direct form. But a replica of the previous release must arm the same feeders from the same log, and every table reader would change. |
| | **IDs, equal across an asset** | No new command, and an old replica arms the same. The old ID stays listed, so a substation that still has the old bay spares it. |
| How do old models get keys? | Rewrite them at the upgrade | It changes `grid.json`, whose comparison binds data and deployment, and needs one agreed log position. |
| | Link earlier moves by name | The guess that was to be deleted, made permanent. |
| | **An empty key means `feeder-ID`** | No stored byte changes. An earlier move stays two assets, which the next rule covers. |
| A new row with `protected = no` | Always trust it | A register with no keys, whose hospital is protected by the settings, arms it by a move. The name matching had prevented that. |
| | Never trust it | Every addition needs a second command, and programs that add feeders lose sheddable load silently. |
| | **Trust it unless a retired exempt asset could be this one** | No name is compared, so a move with a rename is covered. The cost is a needless classification while such an asset exists. |
| What is unclassified? | A third exemption | Every reader of the lists, the stages and old nodes would have to know it. |
| | **Protected, with a label** | A node that drops the label behaves the same. |
| A rollback | Unite both revisions' exemptions | It revives the inhibits of finished maintenance, which block restorations. |
| | **Keep the present ones** | It cannot undo a mistaken lifting, so `rasctl` notes the difference. |
| A restore | `deployed_model.json` | It is only as new as the last `model provision`. It is still merged. |
| | **The substations' local defaults** | They are the only copy that outlives every controller's disk. A default counts if the history lacks it and it is later than the last recorded lifting. |

A logged `RollBackSettings` must replay as before, so `restore_settings` remains, and both the accepting controller and the leader turn a rollback
that would change an exemption into a `ChangeSettings`.

## Wrong guesses

- **"The same key with another name is a rename."** If two loads swap bays, that keeps each ID on the other's breaker, and the hospital opens as the mill.
  A name that another feeder has or takes therefore gives a new ID.
- **"A new key at a known bay is a new asset."** A spreadsheet that turns 007 into 7 would then drop every exemption. It is refused.
- **"A fingerprint can be required of all data."** Release 0.1 stored none. What can be shown is that `rasctl init` has not run again: the `scheme.toml` is
  that release's, or the `deployment_id` is the one that the master secret gives. Only other data without a copy of its first model is refused.
  Two `init` runs of release 0.1 itself leave nothing to compare.

**Tests.** `asset_keys_test.cpp`, which includes 600 random moves, swaps, retirements and rollbacks against a map from key to exemption;
`exemption_rollback_test.cpp`, `exemption_recovery_test.cpp`, `test_exemptions.py` and `test_second_provisioning.py`.

# rasctl reported a committed write as failed

**Found by** a tester (a model), who saw `rasctl restore` print both "failed" and "the outcome is unknown". A developer (a model) found the other cases by reading the commands.

| how it showed | cause | fix |
| --- | --- | --- |
| `restore` printed "failed" and exited 3, as `test` printed `FAILED`. | The text repeated the API's state, which can still change. | An open outcome is printed as unknown, with what has operated so far. |
| A `partial` or `failed` shed and an `unconfirmed` test exited 1, as a refusal does. A script that repeats a partial shed sheds twice. | They counted as final. | They exit 3. |
| A restoration exited 1 if a later zone was refused or stopped, although an earlier one was committed. | Status 1 outranked a commit. | Every error after a commit exits 3. |
| `user`, `keys`, `model provision` and `init` exited 1 after they had written files. | Only commits to the controllers were counted. | An error after the first write exits 3. |

**Cost.** A script cannot tell a failed shed from an unknown one by the exit status; it reads `state` with `--json`. `rasctl command` and `rasctl actions` still show
the API's state, since the API does not say when that state is final.

**Tests.** `test_unknown_outcome_is_not_printed_as_a_failure` and the two tests that follow it in `tests/operator/test_write_outcomes.py`.
Two tests in `tests/operator/test_commands.py` required status 1 after a commit, and now require 3.

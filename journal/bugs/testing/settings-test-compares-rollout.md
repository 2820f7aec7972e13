# Two tests of the API compared a revision's rollout

**Found by** CI. `test_one_of_five_concurrent_edits_commits` waited 150 s for `GET /settings` to equal the answer to the edit.

**Cause.** The document has two members that advance with each table, `state` and `pending_substation_count`. They were added after the test was written. They kept their first values
for 1.6 to 3.4 s in 11 edits, so the test passed unless its five requests and their validation took longer. The documents then never became equal.
`test_a_repeated_write_commits_once` compared two answers in the same way.

**Reproduction.** CI's log does not have the two documents. With one controller paused for 2 s during the edits, they differed in 4 of 8 runs, in those members alone.
With a pause of 0.8 s, or none, they differed in none of 50.

**Fix.** Both tests compare every other member. The first no longer waits, since a read must show every answered write. `test_read_consistency.py` checks the rollout.

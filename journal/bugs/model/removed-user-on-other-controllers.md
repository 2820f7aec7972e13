# A removed user worked on the controllers that lacked the new file

**Found by** a review of the documented limits (a model). After `rasctl user remove`, `reset` or `set-role`, a controller whose `users.toml` had not been
replaced, for example because it was down, accepted the old credential indefinitely. The leader committed its writes.

**Cause.** Each controller knew only its own file, and files had no order.

**Fix.** The file ends in a revision. Controllers announce the newest one that they know, and send a peer that is behind the digests and roles of its
accounts. A credential must be in the controller's own file and in that list. Each controller stores the list. A request carries its credential's digest,
so the leader refuses one that a returning controller accepted before it had the list.

| option | why not |
| --- | --- |
| Commit the accounts to the log | The recovery override is used while there is no quorum. |
| Send the whole file | The WAN is not encrypted, and the file has the session key and password hashes. |
| Order files by their modification time | An old file that is copied again would be the newest. |
| A counter as the revision | A deployment from a backup would repeat numbers, and its new users would be refused. The revision is the time, or the last revision plus 1. |
| A TOML key for the revision | Earlier controllers would refuse the file, and so keep the removed user. A partly copied file would also revoke the users that it lacks. |

**Cost.** A thread that reads the file ten times a second, and four small messages a second to each peer. An earlier controller counts those as malformed.

**What remains.** A controller that hears no peer cannot know of the change: `test_isolated_controller_refuses_a_removed_user`.

**Tests.** `tests/operator/test_revocation.py`, of which five failed without the fix, and `RequestDecision.LeaderRefusesACredentialThatWasRevokedDuringAPartition`.

**Regression.** Each host of a multi-host run provisions its own token, and the newest file revoked the others. The test bed now writes
those files without a revision. The test's failure had been skipped for a host stall of 0.46 s, so that stall must now be a tenth of the slowest report.

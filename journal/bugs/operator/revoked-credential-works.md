# A revoked credential kept working

**Found by** independent testers of the API and the operator's tools (models). The logout was a documented limit.

| how it showed | cause | fix |
| --- | --- | --- |
| A removed user opened 6 breakers. | `users.toml` was reloaded only when its time changed, and not again after a failed read. | Each authentication compares the content. |
| A reset token stayed valid after the documented copy. | rsync skips a file of equal size and second. | The documented command has `-I`, and rasctl advances the time by at least a second. |
| A logout applied to one controller, until it restarted. | It was only in memory. | It is committed, and the leader refuses a write of an ended session. |

**Cost.** One file read for each request. The latest 2,048 logouts are kept; beyond that, every session that expires before them counts as ended.

**Second fix.** Without a quorum a logout was answered 202, and was lost if that controller restarted before it could commit. It now
stays on that controller's disk until the log has it, as an override does, and the restarted controller refuses the session at once. This
costs two small writes for each logout. `RequestDecision.LogoutWithoutAQuorumSurvivesARestart` failed without it.

**Tests.** `test_reset_applies_although_the_file_keeps_its_time_and_size`, `test_logout_ends_the_session_on_every_controller` and
`RequestDecision.LogoutWithoutAQuorumIsCommittedAfterThePartition`.

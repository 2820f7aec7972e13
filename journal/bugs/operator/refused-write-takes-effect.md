# A refused write took effect

**Found by** independent testers of the API, the store, the operator's tools and the clients' record (models).

**How it showed.** A restoration that was answered 409 reclosed 525 MW. On a lossy network, 5 of 793 refused requests were committed.

**Cause.** A follower repeats a request every 500 ms, and a client repeats it at other controllers. A refusal left no record, so each copy
was decided anew. rasctl also forgot an earlier attempt of unknown outcome once a later one was refused.

**Fix.** A refusal is a log entry, and the first entry for a request ID is its result. A 409 that the accepting controller finds itself,
such as an outdated revision of the settings or the model, goes through the log too. After an attempt of unknown outcome, rasctl
and the console trust only a commit or a 409.

**Cost.** A refusal needs a quorum and one commit. The latest 4,096 are kept. A client needs a new `Idempotency-Key` after a 409, and two
tests that repeated a refused key now take a new one. The log has a new entry type.

**Tests.** `RequestDecision.*`, and in `test_write_outcomes.py`, `test_rasctl_reports_a_refusal_only_if_it_is_final` and
`test_conflict_of_a_model_change_is_final_for_its_key`.

# A controller's own timeout fails a test on a starved host

**Found by** a developer (a model) who repeated the operator's tests on an overloaded host.

**How it showed.** Write 250 of 258 in the archive's test got status 503. In the same seconds, two other clusters on the host had
stale tables and overdue disk writes too.

**Cause.** A controller answers 503 if no majority confirms a read within 2 s, or no leader decides a write within 5 s. The tests
reported that as a wrong result, so the rule for [a starved host](starved-test-host.md) did not apply to it.

**Fix.** `check_quorum_timeout` raises `DeadlineError` for these two answers. `read_api`, the upgrade tests' reads and the writes of the tests of the archive
and of the settings' effect use it. Nothing is retried, and the test still fails unless the kernel has measured steal time.

**Cost.** Under steal time, such a 503 is a visible skip even if it has another cause. Other requests still fail on any 503.

**Test.** `tests/operator/test_responses.py`.

# A restarted controller showed a healthy scheme as unprotected

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** For about 1 s after a restart, `/matrix` gave "no working detector" as a current answer.

**Cause.** The controller caught up with the log before it had heard every heartbeat.

**Fix.** Until every node is heard, or for the 4 s after which one counts as silent, reads of the protection wait or are marked stale. Its metrics are left out.

**Cost.** Such a read can take 4 s.

**Test.** `test_starting_controller_marks_its_view_of_the_protection_as_stale`, on real processes. Without the fix the answer was current after 0.56 s.
The tester's script passes now.

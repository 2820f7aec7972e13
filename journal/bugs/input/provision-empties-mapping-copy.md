# A full disk left an empty copy of a mapping

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `model provision` failed and was repeated. It rewrote the mapping, whose copy had 0 of 4,551 bytes.

**Cause.** The copy was not atomic, and an existing one is kept.

**Fix.** The copy is written under a temporary name.

**Cost.** None.

**Test.** `test_a_failed_provision_leaves_no_partial_copy_of_a_mapping`.

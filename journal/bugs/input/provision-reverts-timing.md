# `model provision` reverted a node's timing

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A `scheme.toml` that had been copied back was overwritten. The substation ran 2 s periods in a scheme of 8 s, and became degraded.

**Cause.** Every node got the timing of controller 0's file.

**Fix.** Each node keeps its own timing, and a note names a file that differs from controller 0's.

**Cost.** A new node still gets the timing of controller 0's file, so that file must be copied back too.

**Test.** `test_a_node_keeps_its_edited_timing`.

# A feeder that was added again ignored `inhibited`

**Found by** an independent tester of the operator's tools (a model). A retired feeder was listed again with `inhibited=yes`, and the next loss opened it.

**Cause.** Only elements with a new ID took their settings from the register. A reinstated one has its old ID. A contingency's gain and mode had the same fault.

**Fix.** A reinstated element takes every setting in which its row differs from the default. It keeps the others, so a register without a `mode` column arms nothing.

**Test.** `ModelRequestTest.AReinstated*`.

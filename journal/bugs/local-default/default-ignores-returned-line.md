# The local default ignored a line that had returned

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A case was saved during a line's outage. After its return, its loss on the default shed 0 of 150 MW.

**Cause.** The default was planned only for the model's topology.

**Fix.** Such lines get their quotas from a second plan, with every monitored line in service. That doubles the default's calculation for such a model. The other contingencies keep the model's topology.

**Test.** `LocalDefaultTest.RelievesALineThatTheModelHasOutOfService`.

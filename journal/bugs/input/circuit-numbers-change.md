# One ratings file named other circuits with and without its case

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A case listed a new circuit first, in the other direction. Committed alone later, the ratings file gave a 360 MW circuit 700 MW. A loss then shed nothing and left it at 111%.

**Cause.** `circuit` counts in the order of the case, and without a case in that of the IDs. A new branch always gets the last ID.

**Fix.** A grid file in which the two orders differ is refused. So is a rating for a retired branch, which a case no longer counts.

**Cost.** Such a case must be reordered. A new circuit that is listed first in the same direction cannot be told from a changed one.

**Test.** `ModelRequestTest.ACaseMayNotRenumberParallelCircuits` and `ARatingForARetiredCircuitIsRefused`.

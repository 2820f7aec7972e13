# A reinstated element gets the standard mapping

**Found by** an independent tester of the operator's tools (a model). After a retirement and a `model rollback`, a contingency's relays lacked their `scale = -1`.

**Cause.** Provisioning removes a retired element's points, and adds standard ones when it returns.

**Still open.** The `.before-REVISION` copies have the edits, but the site may have given those signals to other equipment since. The manual says to fit the points again.

**Test.** `ReinstatedContingencyKeepsItsCommissionedMapping` is expected to fail.

# A reinstated element gets the standard mapping

**Found by** an independent tester of the operator's tools (a model). After a retirement and a `model rollback`, a contingency's relays lacked their `scale = -1`.

**Cause.** Provisioning removes a retired element's points, and adds standard ones when it returns.

**Fix.** A point or element that provisioning adds gets its mapping and pickup settings from the newest `.before-REVISION` copy that has it. The site may have
given its signals to other equipment since. So it keeps the standard mapping if another point now reads one of them, or if the control block or the member count has changed.
A note names each case. Keeping retired points in `station_lan.toml` would have changed that file's format.

**Cost.** The copies must be kept. Rewiring that no mapping shows cannot be detected, as for a point in service. A reinstated feeder's under-frequency settings in `node.toml` are the standard ones.

**Tests.** `Reinstatement.*`. `ReinstatedContingencyKeepsItsCommissionedMapping` was an expected failure on two calls of `update_detector_mapping`, which cannot know a removed point. It now provisions a deployment directory.

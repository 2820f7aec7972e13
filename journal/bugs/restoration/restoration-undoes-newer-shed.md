# A restoration undid a newer event's shed

**Found by** independent testers of the trip path, the API, the store and the operator's tools (models).

**How it showed.** With no fault, `rasctl restore --all`, an open console dialog or a delayed request reclosed the shed of a line that had
tripped since, and left a branch at 122%. A reply listed two feeders, and six closed.

**Cause.** The committed order was a time for each zone. For 120 s it matched every earlier trip, also one that was learned later.

**Fix.** A restoration marks entries of the ledger, and only those close. The commit of a new armed event or under-frequency trip removes
all marks. A counter, `shed_revision`, increases with those and with each order to shed. `rasctl` and the console send the value that the
operator saw. A request without it is refused if the counter has changed since the request arrived. The close order names the trip and the
latest known loss, so a substation that knows a later one refuses. It defers no notice while it holds a close order.

**Rejected.** Comparing the event's time with the request's, as the code did, misses an earlier event that is learned later. A list of
feeders in the request is not enough, since a new event's table relies on the feeders that are open already. Counting the commands of
release 0.1.0 would make replicas differ by where their snapshots end, so those do not count.

**Cost.** An old event that a journal delivers late also ends a restoration, which must then be repeated. So does an upgrade.

**Tests.** `tests/controller/restoration_test.cpp` and `tests/field/restoration_test.cpp`.

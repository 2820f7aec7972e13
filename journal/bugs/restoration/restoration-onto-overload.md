# A restoration closed onto an overload, or closed an inhibited feeder

**Found by** a review of the documented limits and of operating practice (a model).

**How it showed.** `rasctl restore --all` with the lost line still out brought its overload back. An inhibit that was committed in the last
850 ms before a reclose did not stop it.

**Cause.** Nothing checked the restored grid. A substation held its close order until the table's activation, and nothing replaced it.

**Fix.** While the element of a stored event is out, the leader solves a DC power flow with the feeders closed, for each table. It holds a
restoration that exceeds an emergency rating or the reserve, and the command's message names the branch. A held order with no feeder left
is replaced by an empty one.

**Rejected.** A check at the request alone would refuse an operator who is just ahead of the telemetry, and would miss later changes.

**Wrong guess.** That only lines matter. Eight existing tests restored with the largest supply out, and the check held them. They now
return it first.

**Cost.** One factorization on the controller's thread for each table and pending restoration, while an element is out. A restoration is
held as a whole, and has no override.

**Tests.** `Restorations.ShedForALineStaysOpenUntilTheLineReturns` and `InhibitWithdrawsACloseOrderThatIsHeld`.

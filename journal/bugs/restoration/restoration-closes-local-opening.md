# A restoration closed feeders that the scheme had not opened

**Found by** independent testers of the trip path, the field, the store and the operator's tools (models).

**How it showed.** A feeder that a crew opened 2 s before an event was closed by the next restoration. So was a bay in test mode. A feeder
that was restored onto a fault was closed onto it again after its substation restarted. A later tester showed that the over-frequency
reclose missed a closing that passed through the intermediate position.

**Cause.** Every target entered the ledger, any later open position counted as its trip, and the substation closed whatever was ordered.

**Fix.** `OpeningTracker` follows what opened each breaker. The substation journals that, refuses any other close, and reports it in its
heartbeat, which corrects the ledger. The controllers order only proven openings closed. An opening that is first seen over 5 s after its
command is in doubt: it stays open, and the restoration reports it as failed.

**Rejected.** Closing only what the journal shows as tripped would strand the feeders of a substation with a new disk, and of every
upgraded one. Such a substation follows the ledger.

**Cost.** A journal write for each change of position, and one before each reclose. A breaker that opens over 1 s after its command has
expired must be closed locally. Six existing tests closed a breaker that had never been reported open; they now report it open first.

**Limit.** No program sees a closing and a reopening that both happen while the substation is down.

**Tests.** `tests/field/restoration_test.cpp` and `tests/controller/restoration_test.cpp`.

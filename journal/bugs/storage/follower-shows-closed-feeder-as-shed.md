# A follower showed a closed feeder as shed

**Found by** an independent tester of the clients (a model).

**How it showed.** Two substations were cut off from the leader alone, and crews closed their shed feeders. A follower that heard them still listed those feeders 25 s later, with good quality.

**Cause.** Only the leader records a close, and the views followed the ledger.

**Fix.** A controller that has seen a feeder closed for 2.5 s, by the rule with which a leader would record it, no longer lists it. The leader marks that substation as silent.

**Option not built.** Forwarding closes to the leader needs a new message. The ledger follows once the leader hears the substation.

**Lead.** With a one-way cut, a restoration closed none of those feeders in 40 s, and reported them as unconfirmed. That was seen once, and not examined.

**Test.** `StaleState.FollowerShowsACloseThatTheLeaderCannotHear` failed without the fix.

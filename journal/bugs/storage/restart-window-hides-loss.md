# A loss just after a transfer was missed for a minute after an earlier loss

**Found** by a developer (a model), in a new `broad` seed of the simulator. The previous release passes that seed.

**Symptom.** A line that had tripped 14 s earlier, and was back in service, tripped just after other losses had changed its flow. No detector reported it.

**Cause.** The fix for a link's failed restart ignored brief power for 60 s after any loss, even once the element had carried load again.

**Fix.** Power that returns and lasts for 250 ms ends that time.

**Test.** `SingleRelayTest.TransferredPowerCountsAgainOnceTheElementHasCarriedLoadSinceItsLoss`.

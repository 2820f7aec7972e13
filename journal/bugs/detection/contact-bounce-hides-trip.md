# A bouncing contact made a trip a local opening

**Found by** an independent tester of the core (a model).

**How it showed.** After positions that bounced twice within 60 ms, `rasctl restore --all` said that no feeder was shed, and 82 MW stayed off.

**Cause.** Each open position moved the command's deadline back by 1 s, so the second bounce came after it.

**Fix.** The first opening sets the deadline to the command's expiry, or to 100 ms later if the breaker was slow.

**Cost.** None measured.

**Test.** `RestorationTest.ContactBounceLeavesATripRestorable`.

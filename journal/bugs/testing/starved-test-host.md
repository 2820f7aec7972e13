# Real-process tests failed on code that had just passed (U1, K2)

**Found by** CI, which failed seven real-process tests. A developer (a model) reproduced it: seven failures in one run, six of them other tests.

**Cause.** The stall probes of five failed runs show that the hypervisor took 70 to 86% of all 32 cores for about a minute. The trip
path's real-time threads used what was left, so telemetry, tables and the scenario's own steps stopped. The audit blamed only late
trips and reports on a stall, so the missing tables failed the tests. In a sixth run, with a quarter of the time taken, an event met
an expired table. In the seventh an event expired before it reached its substation; that test has no probes, so the cause is inferred.

Twelve clusters each had a probe and three emulator threads on nearly every core, at real-time priorities above other tests' mocks.
Whether that load provoked the hypervisor is not known.

**Wrong guess.** Clusters that share home cores looked like the whole cause. They cannot delay a probe, which has the highest priority.

**Fix.**

- Each test worker has its own three cores.
- No run and no loss is repeated any more. A repeat could hide a fault that shows only now and then.
- The audit's safety rules, a crash and a scenario's own safety check fail a test whatever the host did.
- Another failure becomes a visible skip only if the kernel's steal time shows a quarter of a second lost within one second, on one of
  the worker's cores, during the test. The product cannot add to that counter. Every scenario that can also runs in virtual time, with no skip.
  The first version skipped any failure but a safety rule's. An independent reviewer (a model) showed that it could hide an excessive shed, a lost
  record or a wrong read-back. Now only a timeout, or a rule that nothing but a late or missing result violates, can be skipped.
- Stalls on the detector's and the substation's cores add up, where the audit used to need one core to explain everything.
- The test on several hosts skipped on any lateness. It now needs steal time that covers it.

**Check.** A busy loop above every priority took one or all of a cluster's cores for 20 ms to 1 s at a time, through 23 scenarios.
Eighteen passed, and four had only late results that the stalls covered. The storm also commanded a feeder that its version does
not select, which is in the README's known issues.

**Cost.** Ten workers instead of twelve on 32 cores. On a starved host, a timeout can hide a hang.

**Tests.** `tests/audit/host_stall_test.cpp` and `tests/cluster/test_host_starvation.py`.

**A hang that it hid.** Eight tests waited 150 s for a restoration that a bug prevented, and were skipped for 0.4 s of steal. The steal must now
also total a tenth of a wait that timed out.

**Lateness that it could hide.** A run whose only violations were late trips or reports could be skipped for steal at any time in the test. It now
fails unless the stalls on each result's own path cover it: `test_lateness_that_no_stall_covers_cannot_be_skipped`.

**Sustained steal.** In one run of the suite, scenarios had 270 to 2,300 stalls each, of up to 91 ms. Ten failed, although no single stall covered their lateness: on two cores that lose that much,
processes queue behind each other. Stages tripped before late entries (P9), confirmations came after the history was read (P7), and one event tripped on two versions (P1), which was not diagnosed.
A scenario that loses a twentieth of a core is now skipped for lateness, a reclose or an incomplete history. That relaxes the test on such a host.
The first version also skipped a mix of versions, an over-frequency and the scenario's own safety checks. A second reader (a model) objected that those are wrong results, so they still fail.

**Two cores were too few.** `telemetry/fast_drift` then failed in five of seven runs with no stall at all, while linters ran at the lowest priority. A profile showed both cores fully busy with real-time threads for the 180 ms
after its three losses, and 70% busy before them. A build from before leases failed it twice in two runs too. On three cores it passed twice in two. Each worker now has three, which makes the suite slower.

**A starved plant.** `faults/field_clocks_wrong` reached 51.86 Hz in a run with 1,675 stalls. With the whole machine loaded, one such run lost 57% of its cores' time, and nine of nine finished runs failed alike:
they took 32 s to arm, telemetry fell to nothing, and the frequency left its limits. Six of them also had injected stalls. Two runs alone armed in 8 s and passed. Why each took the same 32 s was not traced.
An over-frequency is now skipped too, but only under sustained steal and after 30 s of arming. A second reader (a model) accepted that, and noted that it can hide a fault that needs an overloaded host.

Both relaxations were later undone: each had widened a fault test after its failure.
[A clock that stops during a stall](../../stall-free-clock.md) then replaced every rule here that rests on steal time.

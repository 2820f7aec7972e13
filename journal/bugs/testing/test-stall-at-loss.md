# A stall at a loss showed as a wrong result in the tests with mock equipment

**Found by** a developer (a model), who paused the substations, the detectors or the mock for 0.7 s at each loss of 11 tests, and counted the pause as steal time.

**Cause.** An event expires after 0.4 s, so the trip is missing and a make-up replaces it. That is correct. The tests failed an assertion on the cause or
the amount, or waited 10 s or 150 s for the trip, of which the stall was less than a tenth. So the rule for a starved host did not apply.

**Fix.** A trip must come within 4 s. Its absence, or a make-up after a target that was missing or late, raises `DeadlineError`. That still fails the test
unless the kernel has measured steal time within 0.5 s of the loss. A protected feeder, or one on the wrong bus, always fails the upgrade test. The history gets 150 s to store the loss.

**Failed attempt.** At first, steal time anywhere in the test counted, and a record that was missing after 1.5 s could be skipped. An independent reviewer (a model)
found that this could hide a lost trip or record. `DeadlineError` now names its interval, which `tests/cluster/test_host_starvation.py` tests.

**Check.** With the first attempt, of the same 55 runs, 19 were skipped and 33 passed. Three failed on [a slow disk](test-shared-disk.md).

**Also examined.** Twelve runs of a small cluster had a stall of 20 to 900 ms around each of 14 losses. The audit found a stall for every late trip and report, except in one run, in which a stall expired an event.
With three clusters and a compiler on three cores, a controller twice reported late with no stall. Its real-time thread was blocked for 0.7 s in one of them,
presumably by a starved ordinary thread. That fails a test, so the tests need cores of their own.

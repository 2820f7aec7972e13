# A daemon's exit could be skipped, or go unnoticed

**Found by** a reviewer of the checks (a model).

**How it showed.** By reading. An exit with a status violated only `run complete`, which steal time could skip, as it could any failure of `ras-sim`. The tests on `ras-sim up` and in network
namespaces noticed an exit only if they needed that daemon again. The upgrade tests ignored a make-up after a late opening, with no stall measured.

**Cause.** Timeouts and missing results had to be skippable, because a stall causes them.

**Fix.** The tests run on [a clock that stops during a stall](../../stall-free-clock.md), and those skips are gone. A live cluster and a namespace fail on leaving if a daemon has exited by itself.

**Tests.** `tests/cluster/test_host_stalls.py` plants an exit in each kind of run, and a late trip.

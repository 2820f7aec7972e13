# A clock that stops while the host stalls

## Problem

Tests on real processes failed on hosts whose hypervisor withheld their cores, for up to 57% of the time. A scenario is played by the wall clock, which runs on during a stall. The scheme then
reacts correctly to a fault that nobody scripted: it skips a table, expires an event, or replaces a late breaker. Each such failure had been answered by [another skip rule](bugs/testing/starved-test-host.md).
In the end 21 of the audit's rules could be skipped, a daemon's exit among them, and so could any timeout. The suite still failed, because a short stall can have a long effect.

## Options

- **Let each test wait for its preconditions, and skip what a measured stall covers.** It was not built. Every test needs its own preconditions, and the audit would have to take each stall as a pause,
  which excuses the very results that the test is about.
- **Stop the clock.** It changes no test's limits, and covers the Python equipment, the browser and the old releases' programs alike. The doubt was whether what remains of a stall fits a deadline's 15 ms of slack.

The prototype played four scenarios on three cores. Busy loops of 20 ms to 1 s at the top real-time priority took a tenth of each core.

| clock | stalls | runs that passed | latest trip | longest stall that the run observed | host time for 75 s of scenarios |
| --- | --- | --- | --- | --- | --- |
| The host's | Injected | 1 of 4 | 391 ms, and some missing | 984 ms | 79 s |
| Stall-free | Injected | 4 of 4 | 57 ms | 3.7 ms | 100 s |
| Stall-free | None | 4 of 4 | 87 ms, for a held event | None | 75 s |
| Stall-free, with no real-time priority | None | 4 of 4 | 57 ms | 4.7 ms | 75 s |

In the last row the run's own load stopped the clock for 0.1 s at most.

## Design

`stall-free-clock` has a probe on each of a worker's cores, above every priority that the tests use. It wakes each millisecond, and each wake-up lets the clock advance by 1.1 ms, up to 4 ms ahead.
The clock stops at the lowest of the cores' limits. A preloaded library reads wall time, monotonic time and receive timestamps from it, and prolongs sleeps and timeouts. A node's scripted clock error applies on top.

- **The limit is published in advance.** If a stall were subtracted once it had been measured, the other cores would have seen it by then.
- **Credit for each wake-up, not a threshold.** Stalls of 2 ms are below any usable threshold, and can still take half of a core.
- **Limits are in the clock's own time.** In the host's time, 32 cores that each stall half of the time would hardly ever all be recent, and the clock would never advance.
- **The limit and the stopped time share one atomic word.** With a sequence lock, a writer that stalls would block its readers.
- **Receive timestamps go through a history of the stops.** A datagram that waited in a socket across a stall would otherwise look older by its length.

## Runs with injected stalls

`tools/inject_stalls.py` stalled each of a worker's three cores independently, while builds kept the host's other cores busy. No test was skipped for a stall.

| tests | stalls | real-time priority | passed |
| --- | --- | --- | --- |
| Interop, console, multi-host, operator, upgrade except the rolling one, command line, rehearsal | 20 ms to 1 s, 5% of the time | Yes | All |
| Every scenario, multi-host, promises, interop | The same | No | All |
| Operator, console, command line, rehearsal, disaster recovery, the rolling upgrade from 0.3 | 20 ms to 1 s, 2% | No | All |
| The three scenarios that had failed in CI | 2 to 60 ms, 57% | Yes | All, in 365 s for 67 s of their own |

Three tests first failed for mistakes in the new checks, and two for changes of the product. They passed once those were corrected. A planted exit and a planted late trip failed their scenarios under stalls.
The large public cases need 16 cores, and were not run with injected stalls.

Of 2,453 unit tests, on a clock that was stopped for 81% of the time, none failed because of it. One test of `EventLoop` had: it counts a timerfd's early returns, so that suite runs on the host's clock.

Sixteen scenario runs on the **host's** clock, with stalls for 10 or 15% of the time, looked for wrong answers. Seven had late or missing trips or reports, and none violated any other rule.

## What it costs, and what it does not cover

- While one core is stalled, the others compute in no time. A host that stalls therefore hides some slowness that a quiet host shows.
- If each of three cores independently loses half of its time, a test takes five to eight times as long. With more cores on one clock, as in the large cases, it takes longer still.
- No test meets an unscripted stall any more. The scenarios' `pause` steps and the simulator test how the scheme bears one.
- A host that is merely slow, a disk that stalls, and the kernel's own timers (TCP, `SO_RCVTIMEO`) are not covered. The real-time tests keep their files in memory.

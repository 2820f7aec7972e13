# The local default did not replace failed targets

**Found by** the project's [check of its promises](../../promise-check.md).

**How it showed.** With no controller, and jammed breakers or substations that had died since the last table, the shed stayed short and
the under-frequency stages tripped.

**Cause.** Only a leader made up a shed, and only from a live table.

**Fix.** A substation replaces its own failed breakers. The frequency is the only evidence of the others, and all substations see it. While
it is heading for the stages, each extends the covered part of the stack by the inertia times the excess rate of fall.

Simulated, with six seeds each on grids of 20 and 60 substations. The cells give the range of the nadir in Hz:

| fault | before | after |
| --- | --- | --- |
| none: one or three losses, and three at light load | 49.15 to 49.86 | the same, with no make-up |
| 20% of the breakers jammed | 48.45 to 49.29 | 49.14 to 49.45 |
| 60% jammed | 48.13 to 48.53 | 48.97 to 49.14 |
| half of the substations dead | 48.32 to 48.66 | 49.01 to 49.19 |
| 30% dead, three losses | 48.30 to 48.53 | 49.03 to 49.20 |

**Failed attempts.** With both rules at 450 ms, they replaced the same load, and 60% jammed reached 51.15 Hz. Dropping the local
replacement once the frequency had called for anything left 48.88 Hz. It now goes on while the frequency still falls.

Adding the extension to the summed loss was rejected by argument. A substation that returns does not know it, and would shed the next
loss a second time from another part of the stack.

**Regressions,** found in a reading by an independent tester (a model), and fixed after the table was measured. A filtered transducer still showed the slope
from before a shed. An armed event lifted the block that a disarmed loss had set. A share was replaced at a high frequency, or behind a stuck contact.

A slowing fall is now extrapolated. These are the lowest and highest frequency in Hz of 18 faulted runs on 20 substations:

| extrapolation | no filter | 300 ms filter | 500 ms filter |
| --- | --- | --- | --- |
| none | 49.01, 50.11 | 48.94, 51.18 | 48.83, 51.50 |
| **200 ms** | 48.94, 50.00 | 48.94, 50.44 | 48.83, 50.84 |
| 400 ms | 48.83, 50.00 | 48.87, 50.08 | 48.83, 50.12 |

The same tester then showed both rules replacing one load: 473 MW for a loss of 395. The local replacement of shares now ends once the
extension exceeds the headroom.

**Cost.** The default has three appended members. The audit bounds these trips by the lost supply, since they have no table's entry.

**Open.** A dead substation's branch relief does not show in the frequency. An event on the last table gets no such make-up, because P6
forbids the default there, and a substation cannot tell a dead leader from one that it does not hear.

**Tests.** `LocalDefault.ReplacesJammedBreakers`, `ReplacesSubstationsThatDiedAfterTheLastTable`, `CompleteShedGetsNoMakeup` and `DefaultMakeupTest`.

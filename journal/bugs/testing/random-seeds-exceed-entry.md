# Random scenarios shed more than their entries

**Found by** a developer (a model), in 60 `broad` and 40 `focused` seeds from 26000. The last four are from the published run of 1,000 other seeds.

| seed | what happens | shed |
| --- | --- | --- |
| `focused` 26013 | A zone is paused during a loss of 49 MW. Its two detectors report 1.4 s late, on versions with entries of 49 and 12 MW. The history stores the second, and the make-up's size is that of the first. | 53 MW; the frequency stays above 49.47 Hz |
| `focused` 26026 | A line's relief leaves 100.5%. A crew closes it 3 s later while the other zone is paused, and a make-up opens two other feeders. | 17 MW in all, for an entry of 6 |
| `broad` 26028 | Two events precede a one-way partition of 4 s, in which crews close their feeders. Two more follow its end, and one of them still uses the first events' table. | 265 MW in all, for an entry of 230 |
| `broad` 151000062 | An entry opens in full, a crew closes it 2 s later, and a make-up follows. | 9 MW in all, for an entry of 4 |
| `focused` 151000460 | Crews close feeders 2 s after an event on the local default, whose make-up acts 5 s later. | 253 MW in all, for a bound of 173 |
| `focused` 151000162 | The same sequence. It passes on a9a3842, where the run has diverged earlier and the event uses a table. The others fail there too. | 144 MW in all, for a bound of 95 |
| `broad` 151000051 | A top-up across a change of table, which is a known issue of its own. | a trip after 129 ms |

**Open.** The causes are not established beyond that, and those with a crew's close may be the audit's way of adding up load that crews had closed. No fix was built.
For the first three, the steps around the event pass when they are played alone, so the tests in `known_seeds_test.cpp` play the whole scenarios.

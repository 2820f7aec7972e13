# Three random scenarios shed more than their entries

**Found by** a developer (a model), in 60 `broad` and 40 `focused` seeds from 26000. The published run of 1,000 other seeds had no violation.

| seed | what happens | shed |
| --- | --- | --- |
| `focused` 26013 | A zone is paused during a loss of 49 MW. Its two detectors report 1.4 s late, on versions with entries of 49 and 12 MW. The history stores the second, and the make-up's size is that of the first. | 53 MW; the frequency stays above 49.47 Hz |
| `focused` 26026 | A line's relief leaves 100.5%. A crew closes it 3 s later while the other zone is paused, and a make-up opens two other feeders. | 17 MW in all, for an entry of 6 |
| `broad` 26028 | Two events precede a one-way partition of 4 s, in which crews close their feeders. Two more follow its end, and one of them still uses the first events' table. | 265 MW in all, for an entry of 230 |

**Open.** The causes are not established beyond that, and the last two may be the audit's way of adding up load that crews had closed. No fix was built.
The steps around each event pass when they are played alone, so the tests in `known_seeds_test.cpp` play the whole scenarios.

# The time of `make test`

## Problem

A cold `make test` took 25 to 38 minutes on 32 cores, and its stages ran one after another. The goal was 15 minutes with no check removed,
and above all a result that is the same every time.

## What each change gave

| change | before | after | method |
| --- | --- | --- | --- |
| A few translation units for each directory | 5,300 CPU s | 1,950 to 2,030 CPU s | A full build with tests and benchmarks, on a busy host. |
| clang-tidy 22, on those units for the product and on single files for the tests | About 13 minutes alone, estimated from samples | 486 s, sharing the cores with the next row | One cold run. The two parts were not timed separately. |
| Unit tests, offline tests and the previous release's build beside the linters | In sequence | 91 to 105 s each, inside the linters' time | The same run. |
| Two cores for each cluster, long tests first, and the console beside them | 10 workers, then the console | 14 workers: 442 s | The same run. |

That run took **1,099 s**: 113 s to install and build, 486 s for the linters, 442 s for the clusters and 59 s for the large cases. Five of
its cluster tests failed, two of them by a timeout of 150 s. It has more to do than before: the upgrade test builds release 0.2. The goal is missed by three minutes.

## Options and wrong guesses

- **CMake's own unity build** names its files so that clang's analyzer skips the included sources. It also batches by position, so one new
  file moves others into units where their names collide. The units are therefore generated, and a hash of the name assigns each file.
  About 25 file-local names had to change.
- **Wrong guess: units would make clang-tidy several times faster.** They remove the parsing, which is 3.5 s for a file. But the analyzer takes
  most of the time: 29 s against 7 s for the other checks on a unit of five files, and 78 s against 8 s on a file of 28 tests. A unit of tests would
  outlast all other jobs, so tests are still checked file by file.
- **The checks for unused `using` declarations and aliases ignore included files.** Files that have one are parsed once more by themselves.
  Two things are no longer checked in the product: that a source file compiles without its unit's other includes, and clang's warning about an unused file-local constant.
- **A lower limit on the analyzer's paths** would save the most, and was rejected: it checks less.
- **The linters at idle priority beside the clusters** would save about five minutes, since the clusters leave 72 to 80% of the processor idle. It was
  not tried. A virtual machine that is fully busy loses more time to its hypervisor, which makes trips late, and a reliable result comes first.
  The next thing to try is three cores for each two clusters.
- **Longer deadlines on real processes** were rejected: a fault test keeps its limits.

## Causes of varying results that were removed

- Thread pools were sized by `hardware_concurrency`, which ignores affinity. Five controllers on a test's two cores could start 40 threads for their tables.
- The tests of one module share a cluster, but were spread over the workers at random, so their predecessors varied. They now run on one worker, in order.

The tests' remaining `sleep` calls were not reviewed.

# The target size after the fixes of format level 2

## Question

Fixes once made the target size collapse unseen. Do these, which add journal writes, members of reports and a search to each table?

## Method

`ras-sim run` played 40 s on a generated grid of 2,400 substations, 80 zones, 12,000 feeders and 600 contingencies, with 120,000 telemetry datagrams a second and no fault. The largest supply trips and is
restored, and three losses follow within 190 ms. Release 0.3 (28c30d55) and commit df00d930 ran alternately on one otherwise idle 32-core virtual machine. A table is late if it was pushed after its activation.

| | release 0.3 | df00d930 |
| --- | --- | --- |
| Late tables | 3 of 21, 1 of 21, 1 of 20 | 0 of 24, 2 of 18, 0 of 25 |
| Longest gap between activations, s | 4.8, 5.5, 3.0 | 4.4, 6.0, 2.0 |
| Elections won | 3, 1, 1 | 1, 3, 1 |
| Late trips, of about 2,070 | 14, 0, 0 | 0, 0, 0 |
| Other violations | None | None |
| Worst overhead of an event, ms | 78, 36, 3 | 29, 69, 9 |
| Host CPU seconds | 1,472, 1,686, 1,485 | 1,589, 1,497, 1,330 |
| Seconds that the cores waited for the hypervisor | 98, 234, 142 | 221, 285, 3 |

## Reading

No run had a wrong trip or a lost record. The hypervisor disturbed five of the six, so they show no collapse, but no gain either. The one undisturbed run had a table every 2 s.

## The rated size

On commit 62203fea and an idle host, `make demo` passed: 22 events, 3,846 trips with the slowest at 86 ms, and none of 7 episodes insecure. Its stepped restorations do not finish between its losses, so it prints warnings.
On stressed case1354pegase with 720 contingencies and 8 cores, the longest gap between tables after the largest loss and its restoration was 3.9 s in one run, against 38 to 40 s in release 0.3.

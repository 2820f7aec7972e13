# When every node needs a repair

## Problem

A cold start of case9241pegase without multicast, on 33 machines, did not converge: half of the 9,500 nodes needed over 36 s for their first table. A whole table has 500 to 680 fragments there, and its push
is about 5 million datagrams in 0.7 s. [The first bound on repairs](table-repair.md) limited each source, but 1,562 detectors are sources, and nothing made a repair end.

# The simulator's cost on public grids

**Problem.** One minute on a public grid took over 7 CPU minutes and 11 GB. The aim was a fifth of each, with the state machines unchanged.

**Profile.** About half of the time was the decoding of tables: every field node decoded each one, and kept its own copies. Most of the rest was
the controllers' table computation.

**Change.** The nodes hand their decoding to the shell, as the daemons do. The simulator decodes equal fragments once, and the nodes share the content
and the fragments, both immutable. The breaker records of a random seed were identical before and after.

Stressed imports, 60 s, seven losses. Each figure is one run on a busy host, where repeats differ by 10%:

| | case1354pegase | ACTIVSg2000 |
| --- | --- | --- |
| Before | 439 CPU s, 12.5 GB | 466 CPU s of user time, 11.6 GB |
| Shared decoding | 169 s, 2.4 GB | 228 s, 2.0 GB |
| And the nodes freed before the tables' records are made, no allocation for a delivery, and one grouping of the feeders | 180 and 198 s, 2.0 GB | 258 s, 1.6 GB |

The last row also has later changes of the product, and shows no gain in time.

**Memory is 6 to 7 times smaller. CPU time is only 1.8 to 2.6 times smaller, which misses the aim.** On case1354pegase, the leader's 36 tables take 95 s and
the followers' single entries 21 s. That alone is more than a fifth of the old total. The computation has no hot spot: its largest function has 6%.

| option | result |
| --- | --- |
| Reuse a table for an equal snapshot | No two are equal, since the load drifts. |
| Compute only single entries for a table that no loss will meet | It would be about 13 times cheaper for those, but is a test-only path, and changes the alarms. Rejected. |
| mimalloc | 165 s against 180 s, side by side. Not worth a dependency. |
| glibc's allocator with large thread caches and huge pages | 166 s against 198 s, side by side. It needs `GLIBC_TUNABLES` at the start. |
| `--threads` for one scenario | Kept. It is meant to shorten the wait, and saves no CPU time. |

The rest must come from the product: a plan that is kept from one table to the next.

# What each mechanism is worth

## Problem

The scheme has nine mechanisms against a double shed, a missed shed or a double count. Each costs
code, and the hold costs latency. One that changes no outcome should go, and a checker that does not
notice its removal is too weak.

## Method

`sim/mutations/run_mutations.py` removes one mechanism at a time from a scratch copy. Each variant
ran seeds 1 to 1,000 of the deterministic simulator, about 14,200 episodes, at commit 7b066ee. The
unchanged code has no violation on those seeds.

The workload is hostile: most bursts straddle a table switch or a push, priorities keep reversing,
and faults overlap. The rates compare mechanisms. They do not predict a real grid's.

Each cell is violations over cases checked.

| removed | runs that fail | trips from the wrong version or entry | episodes shed over 5% too much | substations that miss a target | episodes shed over 5% too little | commands after a reclose |
| --- | --- | --- | --- | --- | --- | --- |
| pin (use the active table) | 997 | 39,799 / 158,355 | 828 / 11,937 | 6,188 / 184,337 | 4 / 8,825 | 0 |
| earliest pin (use each event's own) | 956 | 27,094 / 156,182 | 436 / 12,281 | 3,564 / 183,310 | 0 | 0 |
| guard | 28 | 93 / 153,622 | 2 / 13,167 | 0 | 0 | 0 |
| hold | 70 | 331 / 152,544 | 12 / 13,022 | 0 | 0 | 0 |
| bitmap | 100 | 0 | 0 | 161 / 183,675 | 0 | 0 |
| combined entry (singles only) | 1,000 | 0 | 0 | 16,823 / 183,632 | 155 / 9,209 | 0 |
| whole-episode coverage | 341 | 3,985 / 155,502 | 36 / 13,114 | 672 / 183,829 | 46 / 9,347 | 0 |
| persisted counts | 239 | 0 | 0 | 0 | 0 | 2,481 / 182,622 |
| make-up evidence | 338 | 0 | 480 / 13,091 | 0 | 0 | 0 |

## Reading

- Every mechanism earns its place. The pins prevent the double shed in 4 to 7% of episodes, and
  make-up evidence in 4%.
- The guard and the hold matter least, as the spin model's narrow counterexamples suggest: two events
  must straddle a switch and arrive out of order. Most mixed episodes stay within the tolerance,
  because consecutive versions agree unless the priorities have just changed.
- Without the combined entry, far more targets are missed than totals fall short. The make-up
  replaces them about a second later, which hides the fault from the total but not from the deadline.
- Persisted counts matter only behind a second fault, since an event also expires. The simulator has
  one for the purpose: a restart on a clock set back to a past event, with its datagrams replayed.
- A few mixed trips also appear as needless use of the local default, when the wrong table has the
  element out of service. They are not in the table.

## Other planted bugs

`sim/mutations/mutations.toml` lists more. Removing the controllers' recovery was the hardest to
catch: 200 seeds missed it, and the first failure came at seed 1,071. It needs a commit on a bare
majority, the loss of one of those disks, and an election among the rest. The consensus tests and
`models/recovery.pml` construct that case directly.

# Recovery from an old or empty disk

## Problem

A controller on an old disk has forgotten votes and acknowledgements, and cannot know it. The
starting rule: after every start, hear three recovered peers or all four, and adopt the highest term
and the best log. It had been checked by enumerating the placements of old disks around an entry
that was *already committed*.

## The starting rule loses a commit

The enumeration left out a majority that is still forming. One empty disk is enough:

1. Leader L replicates an entry. Only A has it so far, and acknowledges.
2. A restarts empty. It hears B, C and D, which are recovered and lack the entry, and finishes.
3. B receives the entry. L counts L, A and B, and commits.
4. A, C and D elect a leader without the entry.

The same steps with a vote give two leaders in one term. Spin finds this after 17,000 states
(`-DNO_ROUNDS` in `models/recovery.pml`).

| option | outcome |
| --- | --- |
| Require an answer from the current leader | Fixes acknowledgements, but not votes: there is no leader during an election. |
| The recovering node forces a new term | Safe, but every restart costs an election, and a crash loop stops the tables. |
| Wait out a lease before recovering | Safety would depend on clocks, and old match indices would have to expire. |
| A gossiped epoch number that merges by maximum | Wrong: if B's epoch lags by one, B's increment lands on the epoch of A's old acknowledgement. |
| **Restart counts and rounds** | Chosen. B's status says how many peer starts it has seen. When that changes, L starts a round and counts only statuses that echo it. |

In step 3, B's acknowledgement now carries a changed count, so A's no longer counts. The cost is two
integers and an echo in each status, and one or two round trips for a commit that overlaps a restart.

Rounds also apply to the recovery itself. "All four peers" is not one instant: A can hear B while
B's disk is empty, and hear C after B has recovered from C and C has lost its disk. With rounds,
C's restart makes A ask again.

## Fetching the log or only its position

A node could keep just the best position as a floor for its votes, and let the next leader fill it.
That is as safe, and needs no transfer from a non-leader. But if the only holder of that position
dies, no candidate ever qualifies. The log request already existed for followers, so the node
fetches the log.

## The model

The first model tracked each handshake and every node's restart count. With two restarts it had not
finished after 60 s. Keeping only the round changes that the safety argument needs (which allows
more behaviours, never fewer), and restarting the symmetric nodes in ascending order, gave 500,912
states in 1.7 s.

| variant | result |
| --- | --- |
| the rule, two restarts | holds |
| the rule, three restarts (`-DMAX_RESTARTS=3`; not in the test suite) | holds; 45,913,112 states in 376 s |
| no recovery; two peers; any three peers; no log adoption; no rounds | each loses a commit |

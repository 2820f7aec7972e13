# A strict bound on the load of every set

## Problem

No set of up to three may shed more than its [safe surplus or its caps](bounded-shed.md) allow. With 600 contingencies there are 36 million triples, and an exact entry takes about a microsecond.
The [earlier bound](bugs/limits/loss-stops-tables.md) described an entry as a prefix of the balance list plus relief. After a loss the headroom is 0, so every supply and every line with units has an entry, mostly
far down the list. That bound counted such an entry twice, and left millions of triples to their exact entry in each of four searches.

## Options

| option | outcome |
| --- | --- |
| Stop at the table's deadline, and let the storm budget bound the triples | Rejected earlier: a starved host would lose relief for third events, and followers would disagree. |
| Keep the first bound, with a limit on the work | That was the state before. It was safe, but the limit itself allows seconds. |
| **Follow the entry rule's own arithmetic, by members and pairs** | Chosen. One vectorized pass covers all thirds of a pair, and a constant-time bound skips most of those passes. |

The first measurement of this change, together with the others of [that step](tables-after-a-loss.md), was 15 to 21 s of CPU for a table after a loss before, and 3 to 5 s after. Its records were lost in a restart of the host,
so the gain of the bound by itself is not known.

## Proof

An entry is the union of its singles, a prefix of the balance list, and the prefixes of the lists that its pairs' terms select. Each part is bounded by itself.

**Singles.** The union of three sets is their sum, less their three overlaps, plus the part that all have. That part is at most the smallest overlap, so the sum less the two largest overlaps is a bound.

**Terms.** A list's level is the sum of the active weights. A term's charge is its weight times the largest ratio of load to level, from its own level up. The charges of the active terms therefore add up to at least
the list's load. That still holds after a term has been removed.

**The remainder.** The rule takes each segment's largest credit, less its largest reserve, from the losses. For up to three values, the sum less the largest is the sum of the pairs' minima, less the minimum of all.
No reserve exceeds its credit, so that last term can be dropped:

```
remainder <= sum over members of (loss + loss of its units - credits + reserves)
           + sum over pairs and segments of (min credit - min reserve) - headroom
```

A shared unit, or one whose own contingency is a member, only lowers the loss. The rule may take the level of a subset instead: for a shared unit, or for a radial line. Every term is at least 0, so the sum bounds that too.

**The prefix.** With no remainder it is empty. Otherwise it adds the remainder to the singles, and three errors:

- The last feeder overshoots its level, and thresholds are rounded.
- In its last segment the rule takes the credit from the start of the list, whereas the single may have later feeders.
- A credit can exceed the load that its single has in that segment.

**The limit** is a sum over the members too, less what a pair takes from it: a shared unit, a supply behind a radial line, and the import of a cut. A cut of three lines is charged to its first two.
A pair's own units add their loss and their allowance, and one more overshoot.

**Rounding.** Balance units are integers, which floats sum exactly. Loads are raised by 1e-5 of their value.

`ExcessBoundTest` compares the scan with an enumeration on drawn tables, at 16 thresholds. Writing this proof down found [a case that those tables lacked](bugs/amount/pair-units-share-one-loss.md).

## Bounded work

Rows of sets are checked in descending order of their bound, in batches that do not depend on the threads. Work is counted, not timed, so every controller gets the same table.

| search | limit | what then keeps it safe |
| --- | --- | --- |
| Triples against the safe surplus | 5 million exact entries; a trim counts 500 | `assured_count` falls to 2, and the storm budget bounds each third event in the field. |
| Triples against the operators' caps | 2 million | Nothing in the field enforces a cap. So singles are trimmed until the bound alone proves it, and no pair of capped members keeps a term. |
| Sets that no trim reduces | 1,000 of each size | [It goes on for any larger excess](bugs/amount/irreducible-sets-end-search.md). |
| The [surplus margins](surplus-margins.md) of triples | 300,000, or none if overdue | The margin is that of the highest unchecked bound. |
| Each island | The table's own limits | The same as on the main island. |

Singles and pairs have no such limit: 1,000 contingencies have half a million pairs.

# Islands

## Problem

The plant had one frequency, so an area that separated with 270 MW of load and 13 MW of supply counted as secure, and its meters read the main island's frequency. A table
armed nothing there, and alarmed each of its supplies.

## Options for the tables

These were compared by argument.

| option | why not |
| --- | --- |
| A balance list and a headroom for each island in the entry rule | The rule, its storm budget, the top-up, the codec and three independent implementations would all change, for a rare state. |
| The island's balance as one linear constraint | It has no credits, so a supply's relief and its balance would add up, beyond what was verified. |
| **The whole calculation again, with that island as the main one, and its entries as explicit constraints** | Chosen. No field node changes, and the island gets every check that the main one has. |

The price is one constraint for each set that adds a feeder, which limits triples to 30 contingencies in an island. Four or more losses there get the union of their triples.

## What the new plant showed

- **A loss on another island shed on the main one.** The table's value for it was 0, so the rule took its confirmed power for a loss above the table's: 14 MW for a unit of 53 MW,
  and 67 MW for two. That was there before, and no test reported a power.
- **The local default did the same,** and also counted the island's feeders towards the main island's losses. A table now lists the other islands' contingencies, and leaves their load out of the stack.
- **An area lost its frequency loop.** To keep the default from opening feeders behind a lost tie, I first took the shares from every area that *could* export. The loop sheds by
  share, so an area that imported 15% then fell to 48.5 Hz, on the stages alone. Shares now go only where the line does supply, at some load of the default's range or in the last table.

## The loop on an island

It uses the whole grid's inertia and the substation's share of the whole stack. Those two errors cancel if the island's inertia is in proportion to its load. An island that loses most of its supply
falls by tens of Hz a second, and collapses before any meter has two samples.

## Not built

No entry balances the part that separates. That needs an entry for each named split, with units for a surplus. The replacement and relief loops act only on the main island.

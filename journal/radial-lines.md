# A radial line is a loss of supply

**Problem.** The outage model is singular for a bridge, so a radial line was alarmed as `split` and armed nothing. The loss of an AC tie
went to the under-frequency stages, although the loss of the infeed behind it had an entry.

**Flows.** The main island cannot tell the loss of the line from the loss of a generator at the line's near end. That generator's share of
the slack is the participation behind the line. So the line's transfer keeps only its injection at the near end, and the rows behind it are
masked. Pairs, triples, margins and the triple proof then apply unchanged, and exactly, also with a supply or a second line behind the first.

**Counting once.** When the line opens, the infeed's power vanishes too, so two events are the usual case. The linear rule would shed twice.
Terms have no negative weight, so the rule had to change. The options, judged on paper:

| option | why not |
| --- | --- |
| The larger loss, with the credits of both | The second event adds credits and no loss, so the level can fall. The entry is not monotone. |
| No credits for these contingencies | Monotone, but the infeed's relief no longer counts towards its balance. Monitoring the line would enlarge the infeed's entry. |
| Keep the larger uncredited part | With two units behind the line, it counts the headroom twice. |
| Drop a supply that follows its line | The least shed when load is behind the line. But a substation that hears the supply first opens more than the committed entry. |
| **The highest level over the subsets with no member behind another** | Chosen: a maximum over subsets is monotone and independent of the order. It doubles the work for each such line, so only four branch. |

The price: with load behind the line, the pair sheds for the supply's whole output and not for the net export, until the next table. [The stated loss](stated-loss.md) has since removed that for a supply that follows its line.

**Load behind the line.** Its feeders cannot make up for the line. Credits with a gross loss would pass over them exactly, but would need the
same in the local default's stack and in every bound. They are armed last instead, which overrides their priority while the line supplies the main island.

**Not done.** A cut of two or three lines that exports is still only alarmed. Its deficit is no sum over its members, and needs a signed balance with terms.

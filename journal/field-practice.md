# What installed schemes do, and what we take from them

## Sources

Opened for this entry, as excerpts and not whole papers:

- H. Falk, *The Anatomy of a Centralized Remedial Action System: What Can Be Done in 50
  Milliseconds?* Separate local schemes that overlap cannot see each other, so together they shed too
  much. That was Southern California Edison's reason to centralize.
- B. Zhang and S. Rodriguez, *Powering the Future*, PAC World. The same system from the utility's
  side: a scheme is the line of defence after the protection has cleared the fault, and is chosen
  because it is cheaper and faster to build than a line.
- ETAP's description of its load shedding product. It computes the minimum MW for each disturbance
  from generation, reserve, loading and priority, and picks a combination of breakers.
- The introduction to the WECC *Remedial Action Scheme Design Guide*: schemes are applied to single
  and credible multiple contingencies, with actions determined beforehand.
- TRC's summary of NERC PRC-012-2: an inadvertent operation and a failure to operate are both
  assessed, each operation is analysed, and schemes are tested.

The figures below come from the project's starting notes on vendor and utility publications. We did
not find the passages again, so they are context and the manual does not repeat them. The voting
details of the Californian scheme could not be confirmed, and nothing here depends on them.

| scheme | re-arms | acts in | structure |
| --- | --- | --- | --- |
| Hitachi on-line TSC | 30 s | 150 ms | A parent downloads plans, and child stations act alone. |
| Basslink FCSPS | 4 s | about 200 ms | Load blocks are armed to match the import. The signal passes through the centre. |
| SCE C-RAS | | 50 ms | Central, on private fibre. |
| GE C90Plus, ABB PML630 | | 20 ms (GE) | Plant scale: priorities, test mode, required against armed MW. |

## Arming tables

All of them split the work in two. A slow loop turns measurements into a table of contingencies
against loads, and the fast path is a lookup. Nobody solves anything after the event.

**Taken:** the split; sizing from the pre-trip flow times a gain; operator priorities; showing required,
armed and shortfall MW before the event; arm, disarm and test modes.

**Changed:** where the lookup runs. A central lookup needs two WAN hops. That fits 50 ms on private
fibre, but two of our 80 ms hops exceed the deadline before any software runs. So the table goes to
the substations, as in the Hitachi design. That brings back the overlap problem which centralizing
had solved, since 1,200 nodes must now agree on one table and one set of events. The pin, the
episode and the monotone rule exist for that reason (`episodes.md`).

## Duplicated A and B schemes

A duplicated scheme is two complete chains, both live, either of which trips. That favours
dependability. Security against false trips must then come from within each chain.

| option | missed trip | false trip | verdict |
| --- | --- | --- | --- |
| A or B | needs both to fail | one false chain suffices | Chosen, with qualification in each chain. |
| A and B | one failure or one lost path suffices | needs both | No: every outage of one side disarms the scheme. |
| two of three | needs two | needs two | No: a third detector at each site, and the trip waits for the second-fastest path. |
| hot standby | during the changeover | one | No: detecting a dead primary takes longer than the whole deadline. |

Each detector requires three things that one fault does not produce together: an open contact, no
flow and a new operation count.

Two live chains have their own hazard: A and B can hold different tables, and the union of two
correct answers is an over-shed. We duplicate detection and the network but not the decision. There
is one committed table, both sides derive the same event ID, and substations merge the two copies.

**A lost side is a standing alarm.** With either side sufficient, nothing else reveals that one has
failed.

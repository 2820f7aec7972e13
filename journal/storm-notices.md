# A field node's work in a storm

## Problem

A substation evaluated every prefix of every live event for each notice and timer, so its work grew with the fourth power of a storm. Each earlier event also added about 120 bytes to a notice, with its signature.
The first copy of a burst's sixth loss thus took 1 ms longer on two links of 10 Mbit/s, and 50 losses a second saturated them. At rated size, the last trip of an event in a burst came 2.7 ms after its path, at the median.

## The evaluation

`storm-notices-benchmark` gives one substation 100 losses in 2 s at rated size, with a change of version after 65, and no signatures or sockets. These are the us for each loss, as means of 20, without holds and with holds of 85 ms.
The runs were on one core, the last two rows alternately. Each has the worst of two or three runs, which differed by at most 12% from the second column on.

| losses | 1 to 20 | to 40 | to 60 | to 80 | to 100 |
| --- | --- | --- | --- | --- | --- |
| Release 0.3 | 82; 99 | 1,196; 1,651 | 4,937; 7,397 | 39,453; 49,573 | 137,733; 237,075 |
| An event is evaluated only when its inputs change, and a table keeps its entries | 8; 6 | 15; 17 | 25; 34 | 194; 124 | 231; 243 |
| That, with each event's version order kept, and plain openings skipped in the balance | 7; 8 | 12; 15 | 18; 29 | 125; 88 | 138; 160 |

**The work is not constant.** A notice causes one evaluation of each event whose prefix it changes. That walks the open events, and reads the table's terms only for a new prefix.
A walk that resumes from the last prefix would save about a tenth of a substation's time in a storm. It was not built: it needs the identity of a prefix in every caller of the entry rule.

**The first version was wrong.** It took an evaluation that waited for a witnessed excess for complete, so the excess was never opened. Any evaluation that has scheduled a release is now repeated.

To find other skipped inputs, 47 seeds of four mixes ran with every cache off. 45 gave identical records. In the other two, the first difference was the time of a controller's acknowledgement, by under 1 ms, with the same trips and
statements until then. The likely cause is a repeated write of the journal, which shifts the simulator's random stream. The last row reproduced the records of the one before on 30 seeds of five mixes.

One input is known to cause no evaluation: a close by hand within a contact's bounce time. It caused none before either, until the next notice or timer.

## The size of a notice

| option | finding |
| --- | --- |
| No earlier events in the first copy | A substation that lacks one would act on another version. |
| **A digest of four bytes for each, with the full copy straight after** | Chosen, from format level 2. With the emulator's change below, the median on a small grid fell from 2.2 to 1.2 ms. The single gains were lost. |
| **Digests in most repeats of a storm** | Chosen. Under half of the bytes. |
| A digest with the report's rank, so that a node with a better report accepts it | Not built. It doubles the digests, and the full copy follows within 1 ms. |

A node that holds another report of any earlier event ignores the short copies. In a storm it then has four full copies from each detector, in place of twelve. This is what that costs in virtual time: six seeds with four storms each,
of 21 lines and 3 supplies within 480 ms, on 60 substations. Each cell has the runs without digests, then those with them. No run broke P1, P2 or P5, or needed an excuse for the first two.

| packet loss | trips checked | an event's last trip above its path, mean in ms |
| --- | --- | --- |
| 1% | 1,640; 1,635 | 57; 59 |
| 20% | 1,643; 1,639 | 57; 51 |
| 20%, in bursts of 10 ms | 1,639; 1,623 | 49; 50 |
| 50% | 1,633; 1,618 | 57; 46 |

Most of those events wait for the storm budget, which hides a lost copy. The means are over 49 to 74 events, and their differences are noise.

A detector sends digests only once its newest table has level 2, which needs every node upgraded. An empty list is not encoded, so a notice of level 1 has the bytes of release 0.3.

## On real processes

With 100 line losses in 2 s, a substation received 31 to 38 datagrams for each loss, decoded about 25, and checked 2.1 signatures: each of a line's four reports that outranks those before it.
A detector checked 3 to 8, most of them for short copies that it then ignored. [The digests now come first](bugs/limits/ignored-short-copy-drops-repeats.md).

Half of the nodes of one cluster had that change and the benchmark's last row. It had 80 substations and 114 detectors on eight cores. These are the us for each loss, before and after:

| host | substation | detector |
| --- | --- | --- |
| Shared with compilers, so that the cluster fell 0.4 s behind; two runs | 1,107 to 916; 1,125 to 953 | 1,060 to 691; 1,157 to 678 |
| Quiet, and on time; one run | 663 to 623 | 497 to 478 |

So the gain is mostly to a node that is behind, which lacks more records and has more late arrivals. Each late arrival used to reset every evaluation.

**Wrong guess: the entry rule is what a storm costs.** Of a substation's remaining time, signatures take 23%, decoding 19%, the kernel 15% and the entry rule 16%.

A node with its own computer needs 3% of a core for such a storm. **The test bed on one host does not keep up with it at rated size:** a core has 41 substations and 15 detectors, which need 33 ms for a loss every 20 ms, before the emulator.
Only fewer repeats would halve that, and they are what outlasts packet loss.

## The emulator

Each of a line's four detectors signs its own report, so the emulator took a dozen copies for each node as first ones. On a core that was behind, they delayed the next event of a burst by up to 82 ms.
Reports of one event with the same table and hold now count as one.

## Seeds that fail

The last two are from 24 new seeds of each of the mixes `units` and `focused`. Both fail alike with every cache off, and pass on release 0.3, whose random stream differs.

| mix and seed | violation | diagnosis |
| --- | --- | --- |
| `units` 880010 | 43.2 MW of units for an entry of 45.8 MW; release 0.3 too | The right unit tripped. The audit takes its output as it opens, 50 ms after the command, when the same event's feeders had shed 46 MW and lowered it. The promise counts its output at the snapshot. The audit is unchanged. |
| `units` 880008, `focused` 880002 | Not recorded | They failed on a build that was lost, and pass on commit 2761c9e6 and on a later one. |
| `units` 880113 | Five events shed 232 MW for an entry of 198 MW | Not diagnosed. It is within the known excess of storms. |
| `units` 880115 | The last of six lines within 133 ms trips a unit of 21.5 MW outside its entry | Not diagnosed. It resembles the known issue of four or more events in flight. |

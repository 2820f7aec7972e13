# Reading PSS/E cases

## Problem

A utility holds its grid as RAW, with its own IDs. The import knew only MATPOWER's rows, so a register named a circuit by its position, and a new
parallel circuit in the wrong row was refused.

## Decisions

**One conversion.** Both readers produce a `GridCase`. Converting RAW to MATPOWER text would have lost the single loads, the IDs, the line shunts and the substations.

**Keys are text,** such as `151_152_2`. My first form had hyphens, which a spreadsheet turns into dates: `1-2-1`, `12-1`. Separate members for numbers and circuit would
need a case for each kind of element. A model from MATPOWER has no keys, so its bytes are unchanged.

**The oracle is the file's own solution.** A RAW file stores solved voltages, so the imported admittances must balance every bus at them. That checks each convention
against the program that wrote the file, where converters disagree:

| convention | MATPOWER's converter | here |
| --- | --- | --- |
| Winding 2 off its nominal ratio | Keeps the impedance | Times that ratio squared |
| `CZ` 2 with `NOMV` other than the bus's base | Rescales the impedance | Does not |
| Line shunts, magnetizing admittance | | Switched with the branch. As bus shunts, a line's reactors would stay connected after its trip. |

Solved cases of up to 13,659 buses balance within the rounding of their voltages. In PSS/E's version 35 sample, with every kind of element, the largest remainders are 47 Mvar at a
converter with commutating capacitors, 12 Mvar at a multi-terminal converter, and 1.2 MW at a three-winding transformer. The ends of its switching devices cannot be checked, since PSS/E gives them one voltage.

**What strictness cost.** The first version refused the widely used IEEE 57 and 118 files, whose parallel circuits share an ID, and MATPOWER's own export, which writes a ratio of 0.
Both are now read. A file that ends before its switched shunts is still refused, since it would import as another grid.

**Radial infeeds** were dropped with every outage that splits the grid, although one can be the largest loss. Ranking them among the units, under the units' quota, would have displaced
units in PEGASE, where many hang on a line. So those as large as a selected unit are added beside the units. That changes 14 of 300 contingencies in case1354pegase and 5 in ACTIVSg2000.

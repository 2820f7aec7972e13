# The import study

## Problem

The live limit answers for one state, over interconnectors, with the scheme. A utility decides on a year of states, usually over AC lines, and needs the limit without the scheme to compare with.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What is secure? | The live limit's probe, now `ImportProbe`. | A linear program for each single. In 40 hours of RTS-GMLC it promises up to 180 MW more than any table arms, and once 399 MW where no table secures any import. |
| What is "without the scheme"? | Every feeder is protected. | Every contingency disarmed. The planner then still solves each shed, and the verdict names no branch. |
| Which search? | A scan of the whole range, and then a bisection. | `ImportSearch` looks only below an insecure import. An area that exports too much is secure only above its own state. |
| Start from the previous hour's limit? | No. | The results would depend on how the hours are divided among the threads. |
| What is a corridor? | Branches that separate the grid, so that the two sides say which units move. | Any set of branches. That needs a source and a sink too, and the parallel paths make "import" ambiguous. |

## RTS-GMLC's own files

The loads are by area, which the model does not keep. The units are named like `122_WIND_1`, and that is machine `122_7` in the RAW file, so reading the bus and the ID from the name gives a hydro unit.
The study therefore takes two registers, whose columns `bus.csv` and `gen.csv` happen to have, and matches a unit by its bus and capacity.

I expected the series to be usable as states. They are available power, with no dispatch: in 91 sampled hours, 55% had no secure import into area 1 even with the scheme, mostly because wind overloads a line in the base case.
`--curtail` lowers the stated outputs until the grid is secure with no shed, as a dispatcher would. Of the whole year, 66 hours then have none. It is crude, since it curtails every unit alike, and the report states the MWh.

With the AC check, 26 of 30 hours still had none, because three cables leave a low voltage at any import. Leaving such singles out silently would overstate the security, so the report names them and `--exclude` is explicit.
My first report named the fault at the state's own import, which was often one that another import cures. It now names that of the import with the fewest insecure singles.

## Time

CPU seconds for 30 hours of RTS-GMLC with 6,000 feeders and `--curtail`, on a busy host. The limits were identical.

| | DC | AC |
| --- | --- | --- |
| A probe at every import, except that one power flow screens the scan's base cases | 9.7 | 78 |
| With no shed, an outage that has failed once is solved alone before each probe; and the scheme's search starts from the other limit without probing it | 4.7 | 34 |

The two changes were measured together. The first AC figure is under `perf`, and would have missed ten minutes on 32 cores. Two thirds of the AC time are the rounds of the AC check. In a DC probe, a third is the frequency model.

## The independent bisection

`tests/oracle/study_limits.py` has its own dispatch, power flow and margins, and HiGHS for the shed. My first comparison allowed 2% of the load below its optimum, and failed at 3%.
The optimum lets each single use the whole safe surplus, whereas a table must fit any three in it. So the oracle brackets the limit, with a third of the surplus and with all of it.

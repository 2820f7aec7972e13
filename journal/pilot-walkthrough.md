# Following the manual from a RAW file to a printed report

## The problem

The importer, the monitor-only switch, the study and the incident report had been tried mostly by their authors. A model that had written none of them followed
[the walk-through](../docs/pilot.md) on real processes and in Chromium, and compared each number with the test bed's `breakers.jsonl`.

## What was run

| case | run |
| --- | --- |
| RTS-GMLC, 61 substations | The walk-through, twice. A blocked trip, a live one, restoration by MW and by feeder in the console and with `rasctl`, and the switch during a waiting restoration. Both study commands, the AC one with `--every 97`. |
| WECC 179 with its DYR file, from ANDES; 127 substations | The same steps, with a register as a spreadsheet saves it. Two losses 150 ms apart while blocked. Two more live, with 15% of the breakers jammed and the leader killed 2 s later. A study of a synthetic year. |
| Six RAW files from GridPACK, of up to 13,659 buses | The import. Two were also studied, and one provisioned. Versions 23 and 36 were refused, with the cause. |

Reports of both grids were printed to A4 PDF files. Three COMTRADE exports were read with python-comtrade. The console's download equalled `rasctl`'s, byte for byte.

| figure | report | test bed |
| --- | --- | --- |
| RTS-GMLC: shed | 5 feeders, 83.8 MW | 5, 83.8 MW |
| RTS-GMLC: energy not supplied, in two runs | 2.852 and 2.210 MWh | 2.847 and 2.210 MWh |
| WECC: opened by the table | 43 feeders, 5,289.8 MW | 43, 5,290.2 MW |
| WECC: opened by the make-up | 12 feeders, 1,119.0 MW | 12, 1,118.5 MW |
| WECC: failed breakers | 13 | The same 13 |
| WECC: still open after two restorations | 5,765.9 MW | 5,765.6 MW |
| WECC: lowest frequency while blocked; highest after the live shed | 58.827; 60.220 Hz | 58.827; 60.220 Hz |

No breaker got a command while the scheme was monitor-only. The WECC trace has no missing frequency sample across the change of leader.

## What failed

| fault | state |
| --- | --- |
| The predicted frequency was too high from 5 s on: a nadir of 59.151 Hz against a measured 59.008 Hz. It counted the units' reserve for the governors and again for generation control. | Fixed. A further run, with a falling load, gave 59.113 against 59.161 Hz. |
| The study read loads in GW as MW, and reported a safe import of 2 MW with no warning. | Fixed: a total that never reaches a twentieth of the grid's load is refused. A limit for each column was rejected, since one feeder or a net load can be near 0. So one small zone in GW still passes. |
| An unknown `--import-area` gave no valid name. RTS-GMLC's areas are 1 to 3, but its zones are 11 to 37. | Fixed: the message lists the zones. |
| The walk-through had no restoration or COMTRADE step, and two passwords for one login. A restoration of 30 MW waits while the unit is out, and `close_by_hand` leaves nothing to restore. | Fixed: it returns the unit with `return_supply`. The new steps were then followed. |
| In print, the flow plot's legend took half of its height, and the heading said MW over an axis in percent. | Fixed. |
| Twice the live shed on RTS-GMLC left a nadir under the security limit of 59.04 Hz: 59.008 and 58.998 Hz. The first run's table had said 59.08 Hz. The first stage is at 58.56 Hz. | Open. In that run the load rose by over 2 MW a second, and most units run near their capacity. That the drift used up their reserve is an inference. |
| Two units lost 150 ms apart gave a "supply lost" of 13,859 MW, about 600 MW more than they had generated together. The second one's measured power includes its pickup of the first loss. | Open. The prediction with no shed adds both too: 58.766 against 58.827 Hz. |
| Map labels near the edge are clipped. `rasctl cancel` lists the feeders that it left open as `failed`. `rasctl` signs a lost line's MW, and the console does not. `--exclude` takes no asset key. | Open; no amount is affected. |

The other mistakes that were tried each got a message that names the cause: a truncated file, a DYR file of another grid, a wrong encoding, `30,5` as MW, a feeder that is not shed.
CRLF and a byte order mark gave an identical grid file. One RAW file renamed to `*.txt` got MATPOWER's message. A DYR file of another grid passes with warnings if some bus numbers coincide.

## Times

Single runs on four cores of a busy host, in seconds of wall time, with the processor time in brackets.

| command | small | large |
| --- | --- | --- |
| `ras-grid --case` | 0.04 (0.03) for WECC with its DYR file | 2.1 (1.7) for 13,659 buses |
| `rasctl inventory` | 0.04 (0.04) for 76 nodes | 0.18 (0.17) for 1,786 |
| `rasctl init --monitor-only` | 0.85 (0.39) for 76 nodes | 3.0 (3.6) for 1,786 |
| `ras-study --dc-only` | 15 (50) for 352 states of RTS-GMLC | 50 (152) for 8,760 states of WECC with 3 contingencies; 1.2 (2.3) for 4 states of 13,659 buses |
| `ras-study` with the AC check | 22 (79) for 91 states of RTS-GMLC | Not run |

| on the running cluster | RTS-GMLC, 5 feeders shed | WECC, 55 feeders shed |
| --- | --- | --- |
| `rasctl monitor-only off`, until confirmed | 2.9 | 2.1 |
| `rasctl incident list`, `reserve`, `restore --preview` | 0.12 to 0.33 | 0.09 to 0.17 |
| `rasctl incident show`, `incident comtrade`, `measurements` | Not timed | 0.10 to 0.19 |
| `rasctl restore` by MW or by feeder, until completed | 2.0 to 3.2 | 3.2 to 4.0 |
| The console's Grid, Operations and Incidents pages | 0.14 to 0.30 | 0.10 to 0.21 |
| The console's report | 0.4 to 1.7, the latter at a load average near 300 | 0.24 to 0.31 |

Both clusters are small. [Figures](../docs/figures.md#incident-reports-the-map-and-restoration) has the routes at 12,000 feeders. The slowest step is the study's AC check,
at 0.87 s of processor time for a state, or about two hours for a year. It was not changed.

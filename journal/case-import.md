# What the import assumes where a case is silent

## Problem

MATPOWER cases from other tools were imported with status 0 and modelled wrongly:

| convention | result |
| --- | --- |
| `TAP` is 1 for lines | Every line counted as a transformer, so the grid became one substation. |
| `PMAX` is 9999 | It became capacity, governor reserve and inertia. The entry for a 300 MW import was empty, and called secure. |
| An unsolved DC line has `PT` 0 | It delivered nothing, and was no contingency. |
| Names in Windows-1252 | A raw JSON exception, or garbled names. |
| No dynamic data | With Nordic 44's inertia and droop, the headroom was 8,159 MW. ANDES reaches the same nadir at 4,209 MW. |

The common cause: a column was read for what the format defines, not for what tools write in it.

## Decisions

**Transformers.** Two options were considered. Following the file's convention (a `TAP` of 1 marks a transformer if most lines have 0)
keeps the 14 such branches of ACTIVSg2000 inside their substations, but fails on a file that mixes both. The physical test was chosen:
a transformer changes the voltage, the ratio or the angle. Its error, an extra substation, costs a node. The other error hides lines from
the list of contingencies.

**Placeholders.** Refusing the case is safe, but public cases have hundreds of such units. `PG` is safe too, but leaves the unit no
reserve, so an unsolved case cannot be balanced. `MBASE` is the machine's real size where it differs from `baseMVA`, and is the base of its
inertia constant. It overstates the MW limit by the power factor. So `MBASE` is used where stated, and `PG` elsewhere.

**DC lines** follow `toggle_dcline.m`, which overwrites `PT` before every power flow.

**Governors.** The old default gave 30% of the response no lag, which suits reheat steam units. A hydro unit's output first moves the wrong
way. The table has the headroom for Nordic 44. The first two rows were measured. The others are computed with the linear model, from the
inertia and gain that reproduce those two; ANDES was not run again.

| fast fraction, time constant | headroom, MW (ANDES: 4,209) |
| --- | --- |
| 0.3, 8 s | 8,159 |
| 0, 8 s | 4,948 |
| 0, 12 s | 4,180 |
| **0, 15 s** | **3,811** |

Removing the fast fraction alone, the first guess, is still 18% optimistic. 12 s fits this one case with no margin, so 15 s was chosen.
No default is safe for every grid, so `max_headroom_mw` lets an engineer enter the result of a dynamic study directly.

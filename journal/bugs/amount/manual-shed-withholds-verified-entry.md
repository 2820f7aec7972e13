# A manual shed of 1 MW withheld most of a verified entry

**Found by** an independent tester of the promises (a model).

**How it showed.** 0.9 s after a manual shed of 1 MW, a verified pair opened 13 of 62 MW and no unit, and left 115%.

**Cause.** Any known surplus ended the assurance of the small sets, so the storm budget's loose bound decided. The what-if ignored the shed.

**Fix.** The table states each small set's [surplus margin](../../surplus-margins.md), and the what-if counts the manual sheds since the snapshot.

**Cost.** A new entry rule at format level 2, up to 750 listed sets in the common section, and one to three more searches in each table.

**Tests.** `SurplusMarginsTest`, and `BalanceSteps.AManualShedWithinTheMarginOfAnAssuredSetWithholdsNothing`.

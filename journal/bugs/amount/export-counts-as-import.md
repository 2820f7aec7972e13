# An export was taken for an import

**Found by** an independent tester of the core (a model).

**How it showed.** For an 88 MW export and two lines, the what-if gave `verified` and at most 50.00 Hz. The real loss reached 51.55 Hz. A 130 MW export alone
reached 51.63 Hz with no alarm beforehand.

**Cause.** A table stores the magnitude of a flow, and the what-if and the import limit read it as supply. The table's own bound counted an export as no loss at all.

**Fix.** They take the sign from the unit's output. An export uses up the safe surplus as load that a line cuts off does, and the sets that still exceed the limit are alarmed.

**Regression.** `ComputeTableProperty` then failed on some seeds: the power flow can make a unit export although its meter does not, and only
the what-if saw that. The table now checks each such single with the what-if's own model.

**Still open.** In the rerun the case was alarmed, with 51.67 Hz predicted, but still reached 51.55 Hz with the reclose off. Only a quarter of the
surplus is kept for an export, since more would take the relief from single lines. `SmallGrid.AnExportAndALinesReliefShareTheSafeSurplus` shows it.

**Cost.** Less relief in sets with an export. One entry for each pair with an export, and up to 500 for its triples; the time was not measured.

**Test.** `SmallGrid.TheLossOfAnExportRaisesTheFrequencyAndIsAlarmedBeyondTheLimit`, which failed without the fix.

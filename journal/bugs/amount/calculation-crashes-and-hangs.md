# Valid grids crashed or hung the table calculation

**Found by** a review (the crash) and a random test of grids, settings and measurements (the hangs), both by models.

**How it showed.** A grid with no contingency crashed it. Of 400 random grids with extreme but valid numbers, 9 ran for over 10 s,
and 26 gave a table that could not be decoded.

**Cause.** An absent member read column 0 of an empty matrix. The list of overloads never ended for a branch with a flow of
exactly 0 and a margin above its limit. A loss far above the sheddable load was trimmed in steps of a tenth of a feeder. A power
above 4 TW overflowed its field.

**Fix.** The empty case has a column, a flow of 0 has a direction, the trim doubles after 100 rounds, and powers saturate. The
first 2,900 grids then ended within 4 s each. For 50 of them, all with extreme numbers, the local default is refused as exceeding
the format.

**Tests.** `SmallGrid.GridWithNoContingencyHasAnEmptyTableAndDefault` and `ArbitraryInputs.*`.

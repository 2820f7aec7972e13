# A malformed header was taken for a title

**Found by** an independent tester of the [fix for quoted titles](quoted-title-hides-header.md) (a model).

**How it showed.** A register's first header had a stray quotation mark, and a later page repeated the header. The import ignored the rows in
between, listed their two feeders as retired, and exited with status 0.

**Cause.** That fix skipped every malformed line above the first valid header as free text.

**Fix.** If a skipped line is a header once its quotation marks are removed, the file is refused with that line's number.

**Cost.** A title is refused if it has an unbalanced quotation mark and two cells that are column names.

**Test.** `CsvTable.RefusesAMalformedHeaderThatIsRepeatedOnALaterPage`.

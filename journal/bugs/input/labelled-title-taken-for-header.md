# A title with two labels was taken for a register's header

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A register that began with `Substation:,All,Zone:,All` was refused with a wrong hint.

**Cause.** The header was the first row with two column names, whatever their punctuation.

**Fix.** A name with a colon, followed by a value, is a label. Taking the row with the most names was rejected: in a file with two tables, it could skip the first silently.

**Cost.** None. Labels without colons are still refused.

**Test.** `CsvTable.SkipsATitleWhoseLabelsAreColumnNames`.

**A lead, dismissed.** Labels with empty values, such as `Substation:,,Zone:,`, are skipped too: `CsvTable.SkipsATitleWhoseLabelsHaveNoValues` passed with no change.

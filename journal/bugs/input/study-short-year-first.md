# The study read `yy-mm-dd` as `dd-mm-yy`

**Found** by an independent tester of the operator's tools (a model).

**Symptom.** January 2024 became 31 years.

**Cause.** A last number of two digits was always the year.

**Fix.** A file in which only that number changes between two rows is refused, unless `--date-order` is given. Refusing every short year would refuse valid files.

**Test.** `ShortYearsThatAdvanceLikeDaysAreRefused`.

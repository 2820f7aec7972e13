# A title with quotation marks hid a register's header

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A typed title such as `Feeders "Winter 2027"` gave "no row is a header", with no line or cause.

**Cause.** The strict parser stopped at the quotation mark, and its error was reported only once a header had been found.

**Fix.** Above the header, within the first 100 lines, parsing resumes after a malformed line. Below it, the parser stays strict. If there is no
header, the message names the malformed line.

**Test.** `CsvTable.SkipsATitleWithQuotationMarks`.

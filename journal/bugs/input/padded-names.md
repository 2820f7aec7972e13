# Names that a case pads with spaces could not be found

**Found by** an independent tester of the operator's tools (a model). init refused the register that export had written.

**Cause.** Cells were trimmed, and the names that they were compared with were not.

**Fix.** The folding of names trims both.

**Test.** `Registers.FindsANameThatTheCasePadsWithSpaces`.

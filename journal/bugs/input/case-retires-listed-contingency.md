# A case alone retired a listed contingency

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An import was off in the case. Its contingency was retired, and its loss shed 0 of 100 MW.

**Cause.** A case was refused only if it kept none of the names in service.

**Fix.** It is refused if it omits or renames any contingency whose element it still has.

**Cost.** More cases need `--contingencies`, with the file that `rasctl export` writes.

**Test.** `ModelRequestTest.ACaseAloneDiscardsNoSingleContingency`.

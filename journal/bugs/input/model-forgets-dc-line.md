# `model commit` accepted a contingency on a DC line within one island

**Found by** the project's review of [the import's fix](dc-line-import.md).

**How it showed.** With a contingency list and no `--grid`, such a line was accepted as an interconnector. Its trip would shed
for a loss of supply that does not exist.

**Cause.** Only the import knew the line's terminals. The model in service did not keep them.

**Fix.** `embedded_dc_terminals` is a member of the model, and the model's own validation refuses the contingency, so the API does too.

**Cost.** An appended member of the stored model. A model from before it must be committed again from its case.

**Test.** `ModelRequestTest.CommittedModelStillRefusesADcLineWithinOneIsland`.

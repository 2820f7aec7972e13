# The history gave a prediction as the local default's entry

**Found by** a rerun of a script by an independent tester of the store (a model). The entry had 20 feeders and 239 MW, and 21 feeders with 222 MW had opened.

**Cause.** Substations select by their measured load. The controllers store the feeders that open even at peak load.

**Fix.** The entry that is read includes every feeder that a substation has confirmed for the default. An unconfirmed target counts with the mean of the prediction.

**Test.** `EventSummary.TheDefaultsEntryHasEveryFeederThatASubstationSelected`.
